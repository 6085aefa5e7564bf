#!/usr/bin/env python3
"""A device has lost its store while most hosts are down. It gets the space's records back from the last host, but not yet its name, and restarts. Someone asks for a document by the space's name.
Right (P37, P39): the answer is 'unavailable', as it is by the space's ID. --control: the hosts are up."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, ben) = network(3, "ann", "ben"); s = newsroom(ann, (ben, "write")); need(ben.has("paper:welcome", b"welcome"), "by name"); time.sleep(3); ann.stop(); ben.stop()
if not CONTROL:
    for h in hosts: h.kill()
    hosts[0].start()
shutil.rmtree(ben.home + "/store"); ben.start(); until(lambda: any(x["space"] == s for x in ben.json("status").get("spaces") or []), "the space is back", 60)
time.sleep(3); ben.stop(); ben.start(); time.sleep(2)
name = ben.say("get", "paper:welcome"); print(name, ben.say("get", f"{s}:welcome"), ben.say("status")[1], sep="\n")
verdict(["not_found by name, with no word that the device is behind"] if "has no space" in name[1] and "; but" not in name[1] else [], "it does not deny the space")
