#!/usr/bin/env python3
"""A host is down while the owner moves its space to three other peers (host add, host remove), and the two other old hosts are switched off.
It comes back, and its operator runs drain. Right: drain ends, with 0, or with 3 and a reason. --control leaves the two other old hosts on."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts,(a,)=network(6,"a"); s=newsroom(a); a.put(f"{s}:x",b"x","--wait","replicated")
ids=[h["device"] for h in a.json("host","list",s)]; old=[h for h in hosts if h.device in ids]; new=[h for h in hosts if h not in old]
old[0].stop()
for h in new: a.json("host","add",s,h.card)
time.sleep(3)
for h in old: a.json("host","remove",s,h.card); time.sleep(2)
for h in old[1:]:
    print("drain",h.say("drain"))
    if "--control" not in sys.argv: h.stop()
old[0].start(); time.sleep(5)
p=subprocess.Popen([BIN,"--home",old[0].home,"drain"],stdout=subprocess.PIPE,stderr=subprocess.STDOUT); atexit.register(p.kill)
within(75,lambda: p.poll() is not None); code=p.poll(); p.kill(); print(p.communicate()[0].decode()); print(old[0].say("status")[1])
verdict([] if code in (0,3) else ["after 75 s drain is still waiting, and gives no reason"],f"drain exited {code}")
