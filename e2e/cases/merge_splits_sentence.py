#!/usr/bin/env python3
"""Apart, Ann corrects the name in a sentence and Bob corrects its last word. The sentence has an abbreviation or a name such as "Yahoo!" in the middle.
Right: both changes stand, and the whole sentence is marked for a second look. --control: it has "Dr." there, or no stop at all."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
def write(path, data):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as f: f.write(data if isinstance(data, bytes) else data.encode())
def tree(root):
    try: return {os.path.relpath(f"{d}/{n}", root): open(f"{d}/{n}", "rb").read() for d, _, names in os.walk(root) for n in names if n[0] != "."}
    except FileNotFoundError: return tree(root)
def in_sync(*peers): return all(f["state"] == "in sync" for p in peers for f in p.json("folder", "list"))
def problems(p): return {x["path"]: x["kind"] for f in p.json("folder", "list") for x in f["problems"]}

hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); A, B = TMP + "/A", TMP + "/B"
middles = ["Dr. Burke", "the Senate"] if CONTROL else ["the Calif. Senate", "Ald. Burke", "Yahoo! Finance", "the Mass. State Police", "Acme Bros. Shipping"]
def save(root, who, what):
    for i, middle in enumerate(middles): write(f"{root}/{i}.md", f"{who} told {middle} that he was {what}.\n")
save(A, "Smith", "innocent"); ann.json("folder", "add", A, s); bob.json("folder", "add", B, s); agree = lambda: tree(A) == tree(B) and in_sync(ann, bob)
until(lambda: len(tree(B)) > len(middles) and agree(), "first sync", 30); partition(bob); save(A, "Jones", "innocent"); save(B, "Smith", "guilty")
time.sleep(3); partition(); until(agree, "the folders agree", 60); time.sleep(4); faults = []
for i, middle in enumerate(middles):
    want = f"Jones told {middle} that he was guilty."
    if tree(A)[f"{i}.md"].decode().strip() != want: faults.append(f"{i}.md reads {tree(A)[f'{i}.md']!r}")
    faults += [f"{p.name} is not asked to look at {want!r}" for p in (ann, bob) if [q.get("sentences") for q in p.json("question", "list", f"{s}:{i}.md")] != [[want]]]
verdict(faults, "each is merged and marked")
