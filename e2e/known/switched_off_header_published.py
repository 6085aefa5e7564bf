#!/usr/bin/env python3
"""A spreadsheet's page header names a source. The header was switched off, so it neither shows nor prints, but its text is still in the file.
Right: the public copy lacks the name, or `publish` asks first. --control: the name is in a comment instead."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
import io, zipfile
NS = " ".join(f'xmlns:{n}="urn:oasis:names:tc:opendocument:xmlns:{n}:1.0"' for n in ("office", "text", "table", "style"))
NAME = "<text:p>Robin Example</text:p>"
comment, header = (f"<office:annotation>{NAME}</office:annotation>", "") if CONTROL else ("", NAME)
sheet = f'<table:table table:name="Sheet1"><table:table-column/><table:table-row><table:table-cell office:value-type="string">{comment}<text:p>Budget</text:p></table:table-cell></table:table-row></table:table>'
page = f'<style:master-page style:name="Default"><style:header style:display="false">{header}</style:header></style:master-page>'
with zipfile.ZipFile(packed := io.BytesIO(), "w") as z:
    z.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
    z.writestr("content.xml", f"<office:document-content {NS}><office:body><office:spreadsheet>{sheet}</office:spreadsheet></office:body></office:document-content>")
    z.writestr("styles.xml", f"<office:document-styles {NS}><office:master-styles>{page}</office:master-styles></office:document-styles>")
file = packed.getvalue()
hosts, (ann, reader) = network(1, "ann", "reader"); s = newsroom(ann)
ann.put(f"{s}:budget.ods", file); r = ann.run("--json", "publish", f"{s}:budget.ods", data=b""); print("publish, without --yes: exit", r.returncode, r.stderr.decode())
if r.returncode == 2 and b"--yes" in r.stderr + r.stdout: verdict([], "it asked first")
need(r.returncode == 0, "it is published"); link = json.loads(r.stdout)["link"]; until(lambda: reader.run("follow", link).stdout, "a stranger reads it"); copy = reader.run("follow", link).stdout
z = zipfile.ZipFile(io.BytesIO(copy))
verdict([f"published with no question, and a stranger gets the source's name in {n}" for n in z.namelist() if b"Robin Example" in z.read(n)], "the name is not public")
