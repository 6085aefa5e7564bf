#!/usr/bin/env python3
"""Ann has files open in an editor that does not hold them. Bob adds to each, which reaches her folder. She saves her old buffers, with an addition of her own:
a row like his in a ledger, a stock sentence about someone else, or a first text in a file that was empty.
Right: Bob\u0027s words stay or she is asked (P69, issue 65). --control: her editor reloads first."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import tree, write
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); A, B = TMP + "/A", TMP + "/B"
C = {"ledger.csv": (b"date,payer,payee,sum\n2024-01-05,Port Authority,Acme Dredging Ltd,500\n", b"2024-02-07,Port Authority,Acme Dredging Ltd,9100\n", b"2024-03-09,Port Authority,Acme Dredging Ltd,720\n"),
     "story.md": (b"The board met.\n\nIt voted to sell.\n", b"\nThe mayor did not respond to a request for comment.\n", b"\nAcme Ltd did not respond to a request for comment.\n"),
     "empty.md": (b"", b"The minister denies all of this, her office said.\n\nThe union will strike on Monday.\n", b"Call the harbour master.\n")}
for n, c in C.items(): write(f"{A}/{n}", c[0])
ann.json("folder", "add", A, s); bob.json("folder", "add", B, s); until(lambda: tree(A) == tree(B), "the first sync", 30)
for n, c in C.items(): write(f"{B}/{n}", c[0] + c[1])
until(lambda: tree(A) == tree(B), "his additions arrive", 30); time.sleep(15)
for n, c in C.items(): write(f"{A}/{n}", c[0] + c[1] * CONTROL + c[2])
time.sleep(10); folders = [p.json("folder", "list")[0] for p in (ann, bob)]; asked = {x["path"] for f in folders for x in f.get("problems") or []}; print(tree(B), [f["state"] for f in folders])
verdict([f"{n} lost {c[1].strip()!r}, and nobody was asked" for n, c in C.items() if n not in asked and not any(c[1].strip() in t for t in tree(B).values())], "his words are kept, or she is asked")
