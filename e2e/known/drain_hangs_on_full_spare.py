#!/usr/bin/env python3
"""Four community peers. A space is on three, and the disk of the fourth is full. One host is drained.
Right: drain exits 3 and says why it is stuck (P45). --control: the fourth is at its quota instead. Needs root, for a tmpfs.
--mail: two peers and no space, so that only mail has to move to the full one (its control leaves room)."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
MAIL = "--mail" in sys.argv; hosts, (ann,) = network(1 if MAIL else 3, "ann"); MAIL or ann.put(newsroom(ann) + ":big", os.urandom(1_000_000), "--wait", "replicated")
d = TMP + "/disk"; os.mkdir(d); need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m,mode=700", "tmpfs", d]).returncode == 0, "a tmpfs"); atexit.register(subprocess.run, ["umount", "-l", d])
HOMES.append(d); spare = Node("spare", "--community", peer=hosts[0]); HOMES.pop(); [settle(p, hosts + [spare]) for p in hosts + [spare]]; time.sleep(3)
if not CONTROL: subprocess.run(["fallocate", "-l", str(shutil.disk_usage(d).free), d + "/filler"], check=True)
elif not MAIL: spare.json("settings", "--quota", "100kB")
bob = Node("bob", peer=hosts[0]); time.sleep(8)
p = subprocess.Popen([BIN, "--home", hosts[0].home, "drain"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT); atexit.register(p.kill)
within(150, lambda: p.poll() is not None); code = p.poll(); p.kill(); print(code, p.communicate()[0].decode()); print(*hosts[0].say("status")); print(*hosts[0].say("network", "health"))
verdict(["no peer has room, yet after 150 s drain still waits, and gives no reason"] * (code is None), "drain ended")
