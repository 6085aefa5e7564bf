#!/usr/bin/env python3
"""Ben, offline, moves a story into his group. Cy moves it into hers, and cuts a name there. Neither reads the other's group.
Right: Ben's copy loses the name too (P201). --control: Cy writes in both groups."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
NAMED, CLEAN = b"The source is Marabel at the port.\n", b"The source is someone at the port.\n"
hosts, (ann, ben, cy) = network(1, "ann", "ben", "cy"); s = newsroom(ann, (ben, "write"), (cy, "write"))
his, hers = (api(ann, "POST", "groups", {"scope": f"paper/{name}"})[1]["scope"] for name in ("desk", "legal"))
for p, g in [(ben, his), (cy, hers)] + [(cy, his)] * CONTROL:
    admit(ann, p, g, "write"); ann.put(f"{g}:hello", b"hello"); until(lambda: p.has(f"{g}:hello", b"hello"), "the group", 30)
ann.put(f"{s}:story.md", NAMED); until(lambda: all(p.has(f"{s}:story.md", NAMED) for p in (ben, cy)), "delivery", 30)
partition(ben); time.sleep(2)
ben.json("mv", f"{s}:story.md", f"{his}:story.md", "--wait", "local"); cy.json("mv", f"{s}:story.md", f"{hers}:story.md"); cy.put(f"{hers}:story.md", CLEAN)
text = lambda: ann.run("get", f"{his}:story.md").stdout
partition(); until(lambda: b"port" in text(), "the heal", 60)
verdict([] if within(15, lambda: b"Marabel" not in text()) else ["Ben's copy keeps the name"], "the cut reaches both copies")
