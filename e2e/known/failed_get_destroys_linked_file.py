#!/usr/bin/env python3
"""`get -o FILE`, where FILE is a symbolic link to a file of the user, and the peer is killed during the read. Right: a get that fails leaves the old file, as it does for a plain one.
--control: FILE is the plain file."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import write
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(1, "ann"); s = newsroom(ann); new, OLD = os.urandom(1 << 20) * 200, b"the earlier copy\n"; ann.put(f"{s}:film.bin", new, "--wait", "local")
out = TMP + "/out"; write(out + "/real", OLD); os.symlink(out + "/real", out + "/link")
get = subprocess.Popen([BIN, "--home", ann.home, "get", f"{s}:film.bin", "-o", out + ("/real" if CONTROL else "/link")])
while get.poll() is None and max(e.stat().st_size for e in os.scandir(out)) < 1000: time.sleep(0.001)
ann.kill(); need(get.wait() == 1, "the get fails"); left = open(out + "/real", "rb").read()
verdict([f"the failed get replaced the file with {len(left)} of {len(new)} bytes"] * (left != OLD), "the old file stays")
