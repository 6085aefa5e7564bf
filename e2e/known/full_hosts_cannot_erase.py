#!/usr/bin/env python3
"""The disks of all three hosts fill up. The owner erases a 30 MB file, which would free most of each. Everyone is online.
Right: within 90 s the file is gone from the hosts and from her colleague (P51, P119, B5). --control: the hosts are at a quota, with room on the disk. Needs root, for a tmpfs."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, disks = [], []
for i in range(3):
    d = f"{TMP}/d{i}"; os.mkdir(d); need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m,mode=700", "tmpfs", d]).returncode == 0, "a tmpfs"); atexit.register(subprocess.run, ["umount", "-l", d]); disks.append(d)
    HOMES.append(d); hosts.append(Node(f"host{i}", "--community", peer=hosts[0] if hosts else None)); HOMES.pop()
ann, bob = Node("ann", peer=hosts[0]), Node("bob", peer=hosts[0]); [settle(p, hosts) for p in hosts + [ann, bob]]; s = newsroom(ann, (bob, "write"))
if CONTROL: [h.json("settings", "--quota", "38MB") for h in hosts]
big = os.urandom(30_000_000); ann.put(s + ":big", big, "--wait", "replicated"); until(lambda: bob.has(s + ":big", big), "bob has it", 30)
ann.say("put", "-", s + ":more", "--timeout", "5s", data=os.urandom(15_000_000)); time.sleep(5); print("erase:", *ann.say("erase", s + ":big", "--yes"))
gone = within(90, lambda: time.sleep(2) or not bob.has(s + ":big", big)); time.sleep(3); free = [shutil.disk_usage(d).free for d in disks]; print(*ann.say("erasures", s)); print("free:", free)
verdict(["after 90 s the colleague, who is online, still reads the erased file"] * (not gone) + ["no host has freed its room"] * (max(free) < 5e6), "it is erased, and there is room")
