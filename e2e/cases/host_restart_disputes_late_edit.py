#!/usr/bin/env python3
"""A host and 24 writers are cut off, and one writer's removal is confirmed. Ten seconds later he edits a story. After the heal that is set aside, and the story can be read. Then the three hosts are killed together, and start again, up to four times, since it is a race.
Right: the story can still be read (P161: a restart changes no verdict). --control: no host restarts. --few: there are 3 writers. Needs root and nftables."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
from concurrent.futures import ThreadPoolExecutor
if not os.environ.get("OWN_NETWORK"): shutil.rmtree(TMP); os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
subprocess.run("ip link set lo up".split(), check=True); side = lambda p: 1001 + (p.name in ("owner", "host1", "host2"))
def start(p):  # The library's relays are too slow for so many peers. Each side of the partition runs in a group of its own.
    p.child = subprocess.Popen([BIN, "--home", p.home, "serve", *p.flags[:2], *p.flags[4:]], group=side(p), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    p.pid = p.child.pid; atexit.register(p.child.kill); until(lambda: p.run("status").returncode == 0, f"{p.name} starts", 30)
Node.start = start
def callers():  # A quiet connection would otherwise go on carrying what the peer that was called sends.
    for line in subprocess.run("ss -tnpH state established".split(), capture_output=True, text=True, check=True).stdout.splitlines():
        yield from ((p, line.split()[2].split(":")[1]) for p in PEERS if f"pid={p.pid}," in line)
def partition(*away):
    ports = [(p, p.port) for p in PEERS] + list(callers())
    rules = "".join(f"meta skgid {2003 - side(p)} tcp dport {port} reject with tcp reset\n" for p, port in ports)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip cut {\nchain out {\ntype filter hook output priority 0\n%s}\n}\n" % rules if away else "delete table ip cut\n")
hosts, (owner, *crowd) = network(3, "owner", *[f"w{i}" for i in range(3 if "--few" in sys.argv else 24)]); s = space(owner, "paper", hosts); leaver = crowd[0]; D, BASE, LATE = s + ":story.md", b"The port was sold.\n", b"The minister took a bribe.\n"
for p in crowd: admit(owner, p, s, "write")
having = lambda text: sum(ThreadPoolExecutor(8).map(lambda p: p.has(D, text), crowd))
owner.put(D, BASE, "--wait", "replicated"); until(lambda: having(BASE) == len(crowd), "all read", 60); time.sleep(25); partition(hosts[0], *crowd); time.sleep(5)
need(owner.say("revoke", leaver.card, s, "--yes")[0] == 0, "the removal is confirmed"); time.sleep(10); leaver.put(D, LATE, "--wait", "local"); time.sleep(4); print("writers who got the late edit:", having(LATE))
partition(); until(lambda: owner.json("set-aside", "list", s), "the edit is set aside", 60); time.sleep(40); need(owner.has(D, BASE), "the story can be read: " + owner.say("get", D)[1])
for count in range(1, 5):
    for h in hosts * (not CONTROL): h.kill()
    for h in hosts * (not CONTROL): h.start()
    if within(20, lambda: "disputed" in owner.say("get", D)[1]): print(owner.say("get", D)[1]); verdict([f"after restart {count} of the hosts, the edit that was set aside is disputed, and the story has no text"], "")
verdict([], "the verdict stands")
