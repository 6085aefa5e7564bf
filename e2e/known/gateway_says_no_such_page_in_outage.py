#!/usr/bin/env python3
"""The cooperative's gateway answers 404 for a published page while its host is down, as it does for a withdrawn one. --control leaves the host up."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from newsroom import *
(g, h, other), (a,) = cluster(3, 1); gateway(g); space(a, "paper", [h])
a.put("paper:s.md", b"story\n"); page = a.json("publish", "paper:s.md", "--wait", "replicated")["resource"]; time.sleep(3)
if not CONTROL: h.kill()
answer = fetch(page); print(answer); verdict(["404 for a page that is published"] * (answer[0] == 404), "it is served, or called unavailable")
