#!/usr/bin/env python3
"""A bit flips in the stored copy of a space's first record, on its only host. Right: verify finds it, and mends it from the owner's laptop,
so that a later restart loses nothing. --control flips none."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
import glob
(h,),(a,)=network(1,"a"); s=newsroom(a); before=h.say("records","export",s)[1]
raw=lambda f:open(f,"rb").read(); f=glob.glob(h.home+"/store/log/*.log")[0]; key=bytes.fromhex(a.person); data=raw(f)
spots=[i for i in range(len(data)) if data.startswith(bytes.fromhex(s),i) and key in data[i+32:i+400]]; need(spots,"no record found"); at=data.index(key,spots[0])
if not CONTROL:
    with open(f,"r+b") as x: x.seek(at); x.write(bytes([data[at]^4]))
v=h.say("verify"); print(v); a.stop(); h.stop(); h.start(); time.sleep(3); after=h.say("records","export",s); print(h.say("status")[1])
verdict([f"verify said {v[1]!r}, and after a restart: {after[1][:120]}"] if after[1]!=before else [],"the records are whole")
