#!/usr/bin/env python3
"""Apart, Ann corrects the name in a sentence and Bob corrects its last word. The sentence has an abbreviation or a name such as "Yahoo!" in the middle.
Right: both changes stand, and the whole sentence is marked for a second look.
In other files, one corrects the name and the last word, and the other that word too. That is a clash, which takes in the whole sentence: no file may mix the two, and neither wording is lost.
--control: it has "Dr." there, or no stop at all."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
def write(path, data):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as f: f.write(data.encode())
def tree(root):
    try: return {os.path.relpath(f"{d}/{n}", root): open(f"{d}/{n}", "rb").read() for d, _, names in os.walk(root) for n in names if n[0] != "."}
    except FileNotFoundError: return tree(root)
def in_sync(*peers): return all(f["state"] == "in sync" for p in peers for f in p.json("folder", "list"))

hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); A, B = TMP + "/A", TMP + "/B"
middles = ["Dr. Burke", "the Senate"] if CONTROL else ["the Calif. Senate", "Ald. Burke", "Yahoo! Finance", "the Mass. State Police", "Acme Bros. Shipping"]
def save(root, kind, who, what):
    for i, middle in enumerate(middles): write(f"{root}/{kind}{i}.md", f"{who} told {middle} that he was {what}.\n")
for kind, who, what in ("m", "Smith", "innocent"), ("a", "Varga", "abroad"), ("b", "Okoro", "unpaid"): save(A, kind, who, what)
ann.json("folder", "add", A, s); bob.json("folder", "add", B, s); agree = lambda: tree(A) == tree(B) and in_sync(ann, bob)
until(lambda: len(tree(B)) > 3 * len(middles) and agree(), "first sync", 30); partition(bob)
save(A, "m", "Jones", "innocent"); save(A, "a", "Lindt", "asleep"); save(A, "b", "Okoro", "bribed"); time.sleep(3)  # Each side has the larger edit once, so that neither order of saves hides a mix.
save(B, "m", "Smith", "guilty"); save(B, "a", "Varga", "present"); save(B, "b", "Marsh", "retired")
time.sleep(3); partition(); until(agree, "the folders agree", 60); time.sleep(4); until(agree, "the folders still agree", 30); files, faults = tree(A), []
for i, middle in enumerate(middles):
    want = f"Jones told {middle} that he was guilty."
    if files[f"m{i}.md"].decode().strip() != want: faults.append(f"m{i}.md reads {files[f'm{i}.md']!r}")
    faults += [f"{p.name} is not asked to look at {want!r}" for p in (ann, bob) if [q.get("sentences") for q in p.json("question", "list", f"{s}:m{i}.md")] != [[want]]]
    for kind, who, his, other in ("a", "Lindt", "asleep", "present"), ("b", "Marsh", "retired", "bribed"):
        texts = [t.decode().strip() for n, t in files.items() if n.startswith(f"{kind}{i}")]
        faults += [f"a clash gave {t!r}, which nobody wrote" for t in texts if who in t and other in t]
        if f"{who} told {middle} that he was {his}." not in texts or not any(other in t for t in texts): faults.append(f"a wording of {kind}{i}.md is lost: {texts}")
verdict(faults, "each merge is marked, and each clash took in its whole sentence")
