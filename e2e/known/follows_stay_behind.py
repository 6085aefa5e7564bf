#!/usr/bin/env python3
"""Sam follows a public story, loses his device and recovers on another.
Right: the new device follows the story too. --control: he follows it again there."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (ann, sam) = network(1, "ann", "sam"); s = newsroom(ann); link = ann.json("publish", f"{s}:welcome")["link"]
sam.json("follow", link); need(len(sam.json("follow", "list")) == 1, "Sam follows it"); time.sleep(3); sam.stop()
new = Node("new", peer=hosts[0], make=lambda n: n.say("recover", sam.recovery, "--peer", hosts[0].card)); settle(new, hosts); need(new.person == sam.person, "Sam is recovered")
if "--control" in sys.argv: new.json("follow", link)
verdict(["the new device follows nothing"] * (not within(10, lambda: new.json("follow", "list"))), "the follow came along")
