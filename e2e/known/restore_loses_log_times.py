#!/usr/bin/env python3
"""An owner's laptop is backed up. She lets Bob in and removes him. The laptop is put back from the backup, and she lets Carol in before it is online.
Right: the access log still says when Bob came and went. --control lets it catch up first."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts,(a,e,b,c)=network(3,*"aebc"); s=newsroom(a,(e,"admin")); backup(a); admit(a,b,s,"read"); time.sleep(1); a.json("revoke",b.person,s,"--yes"); time.sleep(3)
bare=lambda:[x["text"] for x in e.json("access-log",s) if not x.get("time")]; old=bare(); undated=lambda:[t for t in bare() if t not in old]
a.stop(); restore(a,False); CONTROL or partition(a); a.start(); time.sleep(4); print(a.say("grant",c.card,s,"--level","read")[0]); partition(); within(30,undated); print(e.say("access-log",s)[1]); print(e.say("who",s,"--on","2020-01-01"))
verdict([f"on another admin's device these have lost their times: {undated()}"] if undated() else [],"all have times")
