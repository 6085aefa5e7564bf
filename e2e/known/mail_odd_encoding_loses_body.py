#!/usr/bin/env python3
"""A mail has Content-Transfer-Encoding: 8-bit, as some mailers write. The last release searched its body. --control: 8bit."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (a,) = network(1, "ann"); s = newsroom(a)
H = b"From: a@x.org\nTo: b@x.org\nSubject: gate\nDate: Mon, 4 Mar 2024 10:00:00 +0000\nMessage-ID: <1@x>\nMIME-Version: 1.0\nContent-Type: text/plain; charset=utf-8\n"
a.put(f"{s}:a.eml", H + b"Content-Transfer-Encoding: %s\n\nVarsted has the key.\n" % (b"8bit" if CONTROL else b"8-bit"))
need(within(20, lambda: "a.eml" in a.say("search", "gate")[1]), "it is indexed"); r = a.say("search", "Varsted")[1]; print(r)
verdict(["the body is not searched, and the mail is called damaged"] * ("a.eml" not in r), "it is found")
