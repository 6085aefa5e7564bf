#!/usr/bin/env python3
"""An admin who has not heard of his own removal removes a writer. A colleague who is offline imports the records of both removals, so no host can tell her that his is void.
Right: her `who` still lists the writer, or declines to answer, as `can` does. --control: the removed admin removes nobody."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, admin, writer, colleague) = network(3, "owner", "admin", "writer", "colleague"); s = newsroom(owner, (admin, "admin"), (writer, "write"), (colleague, "write"))
def who(): return colleague.say("who", s)
def listed(): return writer.person[:12] in who()[1]
until(listed, "`who` lists the writer at first", 20); colleague.stop(); partition(admin); time.sleep(1); owner.json("revoke", admin.card, s, "--yes"); time.sleep(3)
if not CONTROL: admin.json("revoke", writer.card, s, "--yes", "--no-wait")
exports = [p.run("records", "export", s).stdout for p in (owner, admin)]; admin.kill(); partition(colleague); colleague.start()
for text in exports: colleague.json("records", "import", "-", data=text)
time.sleep(5); code, said = who(); print(said, colleague.say("can", writer.person, "read", s)[1], sep="\n")
partition(); until(listed, "the writer is listed once the hosts are in reach", 45)
verdict(["`who` left out the writer until the hosts were in reach"] if code == 0 and writer.person[:12] not in said else [], "`who` does not show the writer as removed")
