#!/usr/bin/env python3
"""P85, api.md: a `state` event says "A write of this device's became saved or replicated". Ben saves a story three times offline, and returns.
Right: each version has an event that calls it saved. --control: he saves once."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write")); seen = watch(ben, scope=s, kind="state")
partition(ben); mine = [ben.put(f"{s}:story.txt", b"draft %d" % i, "--wait", "local", *["--new"] * (not i))["version"] for i in range(1 if CONTROL else 3)]; partition()
for v in mine: need(api(ben, "GET", "state", scope=s, version=v, wait="replicated")[0] == 200, "it is replicated")
time.sleep(3); told = [(e["version"][:8], e["state"]) for e in seen if e["kind"] == "state"]; print("wrote", [v[:8] for v in mine], "events", told)
untold = [v[:8] for v in mine if not {(v[:8], "saved"), (v[:8], "replicated")} & set(told)]
verdict([f"no event says that {untold} became saved, and none is counted as missed"] * bool(untold), "each write has its event")
