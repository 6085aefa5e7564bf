#!/usr/bin/env python3
"""A commenter suggests naming the source in two places. A writer accepts one suggestion, the editor takes the name out, and the writer accepts the other.
Right: the story asks about the name. Publishing warns of it, and someone who is let in without history gets the story only once a writer has answered.
--control: the name is in the text before the suggestions are made."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed, writer, checker, dan) = network(3, "ed", "writer", "checker", "dan"); s = newsroom(ed, (writer, "write"), (checker, "comment")); doc = f"{s}:story.md"
text = b"The invoices came from a clerk.\n\nThe port paid twice, our source says.\n" + b"\nAsk Petrov again.\n" * CONTROL
ed.put(doc, text); until(lambda: checker.has(doc, text), "the checker reads it")
one, two = (checker.json("comment", "suggest", doc, "Petrov", "--on", words)["thread"] for words in ("a clerk", "our source"))
def threads(): return {t["comment"]: t["suggestion"]["status"] for t in writer.json("comment", "list", doc)["threads"]}
until(lambda: len(threads()) == 2, "the writer sees both"); writer.json("comment", "accept", doc, one); until(lambda: b"from Petrov" in ed.run("get", doc).stdout, "ed sees the name")
cut = b"The invoices came from an employee.\n\nThe port paid twice, our source says.\n"; ed.put(doc, cut); until(lambda: writer.has(doc, cut), "the writer has the redaction")
writer.json("comment", "accept", doc, two); until(lambda: b"Petrov" in ed.run("get", doc).stdout, "ed has the acceptance"); asked, faults = ed.json("question", "list", doc), []
if [(q.get("holds"), q.get("words")) for q in asked] != [(True, ["Petrov"])]: verdict([f"the questions are {asked}"], "")
if "colleague took out" not in (said := ed.say("publish", doc)[1]): faults.append(f"publish says {said!r}")
dan.json("join", ed.json("grant", dan.card, s, "--level", "read", "--no-history")["link"]); until(lambda: dan.has(s + ":welcome", b"welcome"), "Dan reads", 30)
writer.put(doc, writer.run("get", doc).stdout + b"\nMore.\n")
if within(10, lambda: b"Petrov" in dan.run("get", doc).stdout): faults.append("Dan reads the name before anyone has answered")
writer.json("question", "keep", doc, asked[0]["question"])
if not within(30, lambda: b"Petrov" in dan.run("get", doc).stdout): faults.append("Dan does not get the story after the answer")
verdict(faults, "the name waited for an answer")
