#!/usr/bin/env python3
"""Offline, Bob renames a story to v1.md and saves the next draft at its path, in four ways. Ann redacts a name meanwhile. Nothing restarts.
Right: his unsent work loses the name (redacting.md). --control: he only renames and puts."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from partition import *
CONTROL = "--control" in sys.argv; LOCAL = ("--wait", "local")
hosts, (ann, bob, dan) = network(1, "ann", "bob", "dan"); s = newsroom(ann, (bob, "write"), (dan, "read"))
ann.json("group", "create", "paper/desk"); admit(ann, bob, "paper/desk", "write"); admit(ann, dan, "paper/desk", "read")
WAYS = ["after-a-refused-cp", "renamed-onto-the-path", "then-moved-to-a-group", "then-copied"]
WORDS = "harbour permit council ledger invoice dredging mayor court budget tender crane ferry pilot union customs audit bribe contract board vote".split()
def text(n): r = random.Random(n); line = lambda: " ".join(r.sample(WORDS, 9)).capitalize() + ".\n\n"; return (line() + line() + f"It was kept by Zofia Nowak in a {r.choice(WORDS)} drawer.\n\n" + line() + line()).encode()
for n in WAYS: ann.put(f"paper:{n}/s.md", text(n)); until(lambda: bob.has(f"paper:{n}/s.md", text(n)), "Bob reads", 20)
time.sleep(2); partition(bob); time.sleep(1)
for i, n in enumerate(WAYS):
    d, draft, way = f"paper:{n}/s.md", text(n) + b"More came later.\n", -1 if CONTROL else i; bob.json("mv", d, f"paper:{n}/v1.md", *LOCAL)
    if way == 0: need(bob.say("cp", f"paper:{n}/v1.md", d, *LOCAL)[0] == 1, "cp leaves it out")
    if way == 1: bob.put(f"paper:{n}/new.md", draft, *LOCAL); bob.json("mv", f"paper:{n}/new.md", d, *LOCAL)
    else: bob.put(d, draft, *LOCAL)
    if way == 2: bob.json("mv", d, f"paper/desk:{n}/s.md", "-y", *LOCAL)
    if way == 3: bob.json("cp", d, f"paper:{n}/copy.md", *LOCAL)
    need(ann.say("redact", d, "Zofia Nowak", "-y")[0] == 0, "Ann redacts")
partition(); until(lambda: not any(x.get("unsaved") for x in bob.json("status")["spaces"]), "Bob is back", 60); time.sleep(10)
def left(): return [d["path"] for sc in ("paper", "paper/desk") for d in dan.json("ls", sc) if b"Nowak" in dan.run("get", f"{sc}:{d['path']}").stdout]
within(55, lambda: not left() or time.sleep(3)); print(ann.say("erasures", s)[1])
verdict([f"a minute later the reader Dan reads the name in {left()}"] * bool(left()), "the name is in no current text")
