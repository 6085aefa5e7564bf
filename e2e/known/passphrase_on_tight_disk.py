#!/usr/bin/env python3
"""A running laptop holds 40 MB and has 20 MB free, and its owner sets a passphrase.
Right: it works, or is refused at once, and she can go on reading (P30, P78). --control leaves room on the disk. Needs root, for a tmpfs."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
disk = TMP + "/disk"; os.mkdir(disk); need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", disk]).returncode == 0, "cannot mount a tmpfs"); atexit.register(subprocess.run, ["umount", "-l", disk])
hosts, (bob,) = network(1, "bob"); HOMES.append(disk); ann = Node("ann", "--recovery-file", TMP + "/code", peer=hosts[0]); HOMES.pop(); settle(ann, hosts); s = newsroom(ann); ann.json("contact", "add", "Robin Example", bob.card)
for i in range(4): ann.put(f"{s}:scan-{i}", os.urandom(10_000_000), "--wait", "replicated")
open(TMP + "/pw", "w").write("a long passphrase of several words\n")
if not CONTROL: subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk).free - 20_000_000), disk + "/filler"], check=True)
cmd = subprocess.Popen([BIN, "--home", ann.home, "device", "passphrase", "--new-file", TMP + "/pw"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT); atexit.register(cmd.kill)
ended = within(30, lambda: cmd.poll() is not None); faults = ["device passphrase still waits, silently, after 30 s"] * (not ended)
if ended: print("device passphrase:", cmd.returncode, cmd.stdout.read())
if ann.child.poll() is not None:
    faults.append(f"the peer has exited with {ann.child.returncode}")
    try: r = subprocess.run([BIN, "--home", ann.home, "serve", "--passphrase-file", TMP + "/pw"], capture_output=True, timeout=12); print("serve:", r.stderr.decode()[-300:]); faults.append("it does not start again")
    except subprocess.TimeoutExpired: pass
elif not ann.has(f"{s}:welcome", b"welcome"): faults.append("she cannot read")
print("in the clear:", subprocess.run(["grep", "-rl", "Robin Example", ann.home], capture_output=True).stdout, os.listdir(ann.home + "/aliases") if os.path.isdir(ann.home + "/aliases") else None)
verdict(faults, "she reads on")
