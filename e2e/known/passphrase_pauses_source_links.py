#!/usr/bin/env python3
"""A reporter hands a source a link, and then sets a passphrase. Nothing is restored. The source uses the link.
Right: the file reaches her, and status does not say that the device was put back from a backup. --control restarts her peer instead."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(3, "ann"); link = ann.json("source", "invite", "tips", "--yes")["link"]; time.sleep(3)
open(TMP + "/pw", "w").write("a long passphrase of several words\n"); open(TMP + "/tip.txt", "w").write("the ledger")
if CONTROL: ann.stop(); ann.start()
else: code, said = ann.say("device", "passphrase", "--new-file", TMP + "/pw"); print("passphrase:", code, said); need(code == 0, "it is set")
time.sleep(5)
try:
    r = subprocess.run([BIN, "--home", TMP + "/source", "source", "join", link, "--direct", "--send", TMP + "/tip.txt", "--yes"], capture_output=True, timeout=75); print("source:", r.returncode, r.stderr.decode()[-400:])
except subprocess.TimeoutExpired as e: print("the source still waits after 75 s:", (e.stderr or b"").decode()[-400:])
got = within(10, lambda: ann.has("tips:tip.txt", b"the ledger")); status = ann.say("status")[1]; print(status)
verdict(["the source cannot get in, though the reporter is online"] * (not got) + ["status says that the device was put back from a backup"] * ("backup" in status), "the tip arrived")
