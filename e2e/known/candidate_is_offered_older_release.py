#!/usr/bin/env python3
"""packaging/build takes Debian's form of a candidate, such as 0.9.0~rc1, but x/mod/semver does not, and orders it before every version.
A peer that runs it says that the older 0.8.0 is available, and installs it. releases.md says that a peer installs only a later one.
Right: nothing is installed, or packaging/build refuses that version. --control: it is written 0.9.0-rc1. Run it from the project's root, since it builds the candidate."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
def offer(host, version, program):
    "Signs a program as a release, gives it to a community peer, and returns the key."
    key, dist = host.json("release", "key", "coop.example", TMP + "/release.key")["key"], TMP + "/dist"; os.mkdir(dist)
    open(f"{dist}/harborline-{version}-{host.json('version')['platform'].replace('/', '-')}", "wb").write(program)
    host.json("release", "trust", key); host.json("release", "sign", dist, "--key", TMP + "/release.key"); host.json("release", "offer", dist); return key
import partition as P
version = "0.9.0-rc1" if CONTROL else "0.9.0~rc1"; need(os.path.exists("packaging/build"), "run it from the project's root")
target = subprocess.run("go env GOOS GOARCH", shell=True, capture_output=True, text=True).stdout.split()
built = subprocess.run(["packaging/build", version], env={**os.environ, "DIST": TMP + "/built", "TARGETS": "/".join(target)}, capture_output=True, text=True)
if built.returncode == 2 and "version" in built.stderr: verdict([], "the build refuses that version")
program = f"{TMP}/built/harborline-{version}-{'-'.join(target)}"; need(os.path.exists(program), built.stderr[-300:])
hosts, _ = network(1); older = b"#!/bin/sh\necho a stand-in for 0.8.0\n"; key = offer(hosts[0], "0.8.0", older)
P.BIN = program; tester = Node("tester", peer=hosts[0]); settle(tester, hosts); tester.json("release", "trust", key)
print(tester.say("release")[1]); print(tester.say("release", "install", "--yes")[1])
verdict([f"a peer that runs {version} replaced its program with 0.8.0"] * (open(program, "rb").read() == older), "the older release is not installed")
