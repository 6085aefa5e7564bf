#!/usr/bin/env python3
"""In each of three stories a commenter suggests naming a source in two places. A writer accepts one suggestion, the editor takes the name out, and the writer accepts the other.
Right (docs/reference/merging.md): nobody who never had the name gets it unasked.
If all its readers had the name, the story asks about it. Publishing warns, and someone who is then let in without history gets it only once a writer has answered.
If a guest, or a member without history, came between the cut and the acceptance, the suggestion no longer fits, and the name stays out.
--control: the second suggestion names nobody, and everyone gets it. --name-first: the name is in the text before the suggestions are made."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed, writer, checker, dan, gus) = network(3, "ed", "writer", "checker", "dan", "gus"); s = newsroom(ed, (writer, "write"), (checker, "comment")); faults = []
def text(p, doc): return p.run("get", doc).stdout.decode()
def share(doc):
    shared = ed.json("share", doc, gus.card, "--level", "read", "--yes"); gus.json("join", shared["link"]); copy = f"{s}/{shared['group']}:{doc.split(':')[1]}"
    until(lambda: text(gus, copy) == text(ed, doc), "the guest reads it", 30); return copy
def prepare(path, name, thing):
    doc, second = f"{s}:{path}", "an insider" if CONTROL else name
    first = (f"The {thing} came from a clerk.\n\nThe port paid twice, our source says.\n" + f"\nAsk {name} again.\n" * ("--name-first" in sys.argv)).encode()
    ed.put(doc, first); until(lambda: checker.has(doc, first), "the checker reads it", 30)
    one, two = (checker.json("comment", "suggest", doc, new, "--on", words)["thread"] for new, words in ((name, "a clerk"), (second, "our source")))
    until(lambda: len(json.loads(writer.run("--json", "comment", "list", doc).stdout or "{}").get("threads") or []) == 2, "the writer sees both", 30)
    writer.json("comment", "accept", doc, one); until(lambda: f"from {name}" in text(ed, doc), "ed sees the name", 30)
    cut = f"The {thing} came from an employee.\n\nThe port paid twice, our source says.\n".encode(); ed.put(doc, cut); until(lambda: writer.has(doc, cut), "the writer has the redaction", 30)
    return doc, two, second
def reads(p, scope, word): return any(word in text(p, f"{scope}:{d['path']}") for d in json.loads(p.run("--json", "ls", scope).stdout or "[]") or [])
def no_longer_fits(doc, two, word, who, scope, label):
    time.sleep(3); said = writer.say("comment", "accept", doc, two); got = within(20 if CONTROL else 8, lambda: reads(who, scope, word)); print(f"{label}: accept says {said}")
    if CONTROL: faults.extend([f"{label} does not get a harmless suggestion"] * (not got))
    elif got: faults.append(f"{label} who came after the cut reads the name")
    elif word in text(ed, doc): faults.append(f"the name is back, though {label} never had it")
asks, guests, members = prepare("story.md", "Petrov", "invoices"), prepare("lease.md", "Okafor", "leases"), prepare("tender.md", "Lindqvist", "bids")
no_longer_fits(*guests, gus, share(guests[0]).split(":")[0], "a guest")

doc, two, word = asks; said = writer.say("comment", "accept", doc, two); back = within(30, lambda: word in text(ed, doc))
need(back, f"the suggestion is accepted: {said}"); held = back and not CONTROL
if held:
    if not any(q.get("holds") and q.get("words") == [word] for q in json.loads(ed.run("--json", "question", "list", doc).stdout or "[]") or []): verdict(faults + ["the name is back, and no question holds the story"], "")
    asked = ed.json("question", "list", doc); faults += [f"the questions are {asked}"] * (len(asked) != 1) + ["the writer is not asked"] * (not writer.json("question", "list", doc))
    if "colleague took out" not in (said := ed.say("publish", doc)[1]) or ed.json("publish", "list", s): faults.append(f"publish says {said!r}")
dan.json("join", ed.json("grant", dan.card, s, "--level", "read", "--no-history")["link"]); until(lambda: dan.has(s + ":welcome", b"welcome"), "Dan reads", 30)
if held:
    versions = [v["version"] for v in ed.json("log", doc)] + [writer.put(doc, writer.run("get", doc).stdout + b"\nMore.\n")["version"]]
    def dan_has(): return reads(dan, s, word) or any(word.encode() in dan.run("get", doc, "--version", v).stdout for v in versions) or word in dan.run("comment", "list", doc).stdout.decode()
    if within(10, dan_has): faults.append("Dan reads the name before anyone has answered")
    writer.json("question", "keep", doc, asked[0]["question"])
if back and not within(30, lambda: word in text(dan, doc)): faults.append("Dan does not get the story once nothing holds it")
until(lambda: "an employee" in text(dan, members[0]) and dan.person in writer.say("--json", "who", s)[1], "Dan reads the third story, and the writer knows of him", 30)
no_longer_fits(*members, dan, s, "a member without history")
verdict(faults, "nobody got a name unasked")
