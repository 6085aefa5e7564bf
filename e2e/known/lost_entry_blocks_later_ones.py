#!/usr/bin/env python3
"""The whole log entry of a document's second version is zeroed on every peer's disk. The third is intact.
Right: a newcomer gets the current text. --control: one host keeps a good copy."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL, ARGS = "--control" in sys.argv, ["entry"]
import glob
hosts, (owner, new) = network(3, "owner", "new"); s = newsroom(owner); doc = f"{s}:story.md"; texts = [os.urandom(1500) for _ in range(3)]; holders = (*hosts, owner)
def log_of(p):
    path, = glob.glob(p.home + "/store/log/*.log"); raw = open(path, "rb").read(); return path, raw
written = [owner.put(doc, text, "--wait", "replicated") for text in texts]; sealed = owner.run("fetch", written[1]["blobs"][0], "--from", hosts[0].card).stdout[100:164]; need(len(sealed) == 64, "the blob"); time.sleep(35)  # or damage would pass for a torn write
for p in holders * ("running" not in ARGS): p.stop()
for p in holders[CONTROL:]:
    path, raw = log_of(p); at = raw.find(sealed); need(at > 0, f"the version is found in {p.name}'s log")
    with open(path, "r+b") as f:
        if "entry" not in ARGS: f.seek(at); f.write(bytes(64)); continue
        begin = next(i for i in range(at, 0, -1) if (n := struct.unpack_from("<II", raw, i + 16)) and 0 < n[0] < 4096 and at + 64 <= i + 32 + sum(n) < at + 4096 and raw.count(raw[i:i + 8]) > 5 and any(raw[i:i + 4]))
        f.seek(begin + 32); f.write(bytes(sum(struct.unpack_from("<II", raw, begin + 16))))
for p in holders * ("running" not in ARGS): p.start()
time.sleep(8)
for p in holders: print(p.name, "verify:", p.say("verify"))
time.sleep(25); print("the owner reads the current text:", owner.has(doc, texts[2])); admit(owner, new, s, "read"); print("the newcomer reads another document:", within(60, lambda: new.has(f"{s}:welcome", b"welcome")))
ok = within(75, lambda: new.has(doc, texts[2])); r = new.run("get", doc); got = texts.index(r.stdout) + 1 if r.stdout in texts else None
print(f"the newcomer's get exits {r.returncode} with version {got}: {r.stderr.decode().strip()}\n{new.say('status')[1]}\nthe owner: {owner.say('status')[1]}\n{owner.say('log', doc)[1]}\na host: {hosts[1].say('status')[1]}")
verdict([f"75 s after joining, the newcomer does not get the intact current version ({f'it is given version {got}' if got else 'get fails'})"] * (not ok), "the newcomer reads the current text")
