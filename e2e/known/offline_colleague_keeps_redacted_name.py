#!/usr/bin/env python3
"""A colleague, offline, adds a sentence and a comment with the name, while an admin redacts it. Each story has a [...] afterwards.
redacting.md: "their unsent edits and comments lose the name too". --control uses the plain story for each."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from newsroom import *
hosts, (a, b) = cluster(1, 2); space(a, "paper", hosts); admit(a, b, "paper", "write")
a.json("group", "create", "paper/probe"); a.json("grant", b.card, "paper/probe", "--level", "write")
plain = ("The papers came to us from Zofia Nowak, who works at the port.", "Zofia Nowak", ["Zofia Nowak"])
stories = {  # the story's sentence, what the colleague types, what is redacted
    "two-names": ("Our sources: Zofia Nowak, Jan Berg. Both work at the port.", "Zofia Nowak", ["Zofia Nowak", "Jan Berg"]),
    "surname": (plain[0], "Nowak", ["Zofia Nowak", "Nowak"]),
    "address": ("Write to zofianowak@example.org for the papers.", "Zofia Nowak", ["Zofia Nowak"]),
    "moved": plain}
if CONTROL: stories = dict.fromkeys(stories, plain)
for k, (sentence, _, _) in stories.items(): a.put(f"paper:{k}.md", f"Story {k}.\n\nThe harbour was never dredged, and the court has the file.\n\n{sentence}\n".encode())
until(lambda: len(b.json("ls", "paper")) == len(stories), "sync"); time.sleep(2); a.kill(); hosts[0].kill()
for k, (_, typed, _) in stories.items():
    D = f"paper:{k}.md"; b.put(D, b.run("get", D).stdout + f"\nLater {typed} rang again.\n".encode(), "--wait", "local"); b.json("comment", "add", D, f"ring {typed}", "--wait", "local")
b.kill(); hosts[0].start(); a.start(); time.sleep(2)
for k, (_, _, words) in stories.items(): a.json("redact", f"paper:{k}.md", *words, "-y")
if not CONTROL: a.json("mv", "paper:moved.md", "paper/probe:moved.md", "-y")
b.start(); time.sleep(90); faults = []; inbox = said(a.run("inbox"))
for k in stories:
    D = f"paper:{k}.md"; log = json.loads(a.run("--json", "log", D).stdout or "[]")
    places = {"the current text": a.run("get", D).stdout, "the history": b"".join(a.run("get", D, "--version", v["version"]).stdout for v in log), "a comment": a.run("comment", "list", D).stdout,
              "the admin's inbox": "".join(l for l in inbox.splitlines() if f"{k}.md" in l).encode()}
    if left := [p for p, text in places.items() if b"Nowak" in text]: faults.append(f"{k}: the name is in {', '.join(left)}")
verdict(faults, "the name is nowhere")
