#!/usr/bin/env python3
"""An owner makes an invitation whose access ends on a given day, and nobody has accepted it yet.
Right: the owner can see that day, in `invite list` or `who`. --control: a colleague has accepted it."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed, free) = network(1, "ed", "free"); s = newsroom(ed); year = str(time.gmtime().tm_year + 3)
link = ed.json("invite", "create", s, "--level", "read", "--until", f"{year}-03-15")["link"]
if CONTROL: free.json("join", link); until(lambda: free.has(f"{s}:welcome", b"welcome"), "the colleague reads", 30)
need(ed.json("invite", "list"), "the invitation is listed"); shown = ed.say("invite", "list")[1] + "\n" + ed.say("who", s)[1]; print(shown)
verdict([] if f"{year}-03-" in shown else ["neither `invite list` nor `who` shows the last day"], "the last day is shown")
