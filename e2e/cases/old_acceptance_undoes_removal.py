#!/usr/bin/env python3
"""An admin invites Sam and goes on holiday. Sam accepts, and has to wait, so the owner lets him in directly. Later the owner offboards Sam, which is confirmed.
Nobody does anything more. When the admin's laptop is switched on, Sam should stay out: he accepted before he was removed.
Today the laptop signs a grant that overrides the removal, and Sam reads what was written after it.
--control: Sam had not accepted the invitation."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed, al, sam) = network(3, "ed", "al", "sam"); s = newsroom(ed, (al, "admin"))
link = al.json("invite", s)["link"]; al.stop()
if not CONTROL: need(sam.json("join", link, "--timeout", "2s").get("waiting"), "the acceptance waits for the inviter")
admit(ed, sam, s, "write"); until(lambda: sam.has(f"{s}:welcome", b"welcome"), "Sam reads", 20)
mine = ["--only-mine"] * ("--only-mine" in ed.say("offboard", "--help")[1])  # Earlier releases lack the flag.
need(not ed.json("offboard", sam.card, "--yes", *mine)["left"], "offboard leaves nothing")  # Exit 0: confirmed.
ed.put(f"{s}:after", b"about Sam"); time.sleep(5); need(not sam.has(f"{s}:after", b"about Sam"), "Sam is out")
al.start()
verdict([f"the offboarded Sam reads a document from after his removal; can says {ed.say('can', sam.person, 'write', s)[1]!r}"] if within(30, lambda: sam.has(f"{s}:after", b"about Sam")) else [],
        "Sam stays out after the inviter's return")
