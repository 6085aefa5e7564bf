#!/usr/bin/env python3
"""A PDF has a text file attached, which names a source and shows on no page. Right: the public copy lacks the attachment, or `publish` asks first.
--control: the name is in the PDF's properties instead."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
import zlib
def inflated(data):
    try: return zlib.decompressobj().decompress(data)
    except zlib.error: return b""
def stream(keys, data): return b"<<%s/Length %d>>\nstream\n%s\nendstream" % (keys, len(data), data)
objects = [b"<</Type/Catalog/Pages 2 0 R%s>>" % (b"" if CONTROL else b"/Names<</EmbeddedFiles<</Names[(notes.txt) 6 0 R]>>>>"), b"<</Type/Pages/Kids[3 0 R]/Count 1>>",
    b"<</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Resources<</Font<</F1<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>/Contents 4 0 R>>",
    stream(b"", b"BT /F1 12 Tf 72 720 Td (Page one) Tj ET"), b"<</Author(%s)>>" % (b"Robin Example" if CONTROL else b"Ann")]
if not CONTROL: objects += [b"<</Type/Filespec/F(notes.txt)/UF(notes.txt)/EF<</F 7 0 R>>>>", stream(b"/Type/EmbeddedFile", b"The source is Robin Example.")]
file, table, size = b"%PDF-1.6\n", b"0000000000 65535 f \n", len(objects) + 1
for i, o in enumerate(objects): table += b"%010d 00000 n \n" % len(file); file += b"%d 0 obj\n%s\nendobj\n" % (i + 1, o)
file += b"xref\n0 %d\n%strailer\n<</Size %d/Root 1 0 R/Info 5 0 R>>\nstartxref\n%d\n%%%%EOF\n" % (size, table, size, len(file))
hosts, (ann, reader) = network(1, "ann", "reader"); s = newsroom(ann)
ann.put(f"{s}:report.pdf", file); r = ann.run("--json", "publish", f"{s}:report.pdf", data=b""); print("publish, without --yes: exit", r.returncode, r.stderr.decode())
if r.returncode == 2 and b"--yes" in r.stderr + r.stdout: verdict([], "it asked first")
need(r.returncode == 0, "it is published"); link = json.loads(r.stdout)["link"]; until(lambda: reader.run("follow", link).stdout, "a stranger reads it"); copy = reader.run("follow", link).stdout
inside = copy + b"".join(inflated(part) for part in copy.split(b"stream\n"))
verdict(["published with no question, and a stranger gets the source's name"] if b"Robin Example" in inside else [], "the name is not public")
