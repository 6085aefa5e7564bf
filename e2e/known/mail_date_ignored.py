#!/usr/bin/env python3
"""For after: and before:, "Mail has the date in its header", in UTC (docs/reporters/leaks.md). Messages of March 2019 have dates as scripts and exporters write them,
and one was sent at 21:00 EST on 28 February, which is 1 March in UTC. A search of that month must find each, or count it as not wholly read.
--control writes the same times in the standard form."""
import os, sys; sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
import net
from net import *
CONTROL = "--control" in sys.argv
def setup(holds, what):
    if not holds: print("set-up failed:", what); sys.exit(2)
net.need = setup
def broke(kind, error, _): print("set-up failed:", repr(error), flush=True); atexit._run_exitfuncs(); os._exit(2)
sys.excepthook = broke

def mail(rest, subject=b"Papers", date=b"Mon, 04 Mar 2019 10:00:00 +0100", to=b"ben@example.org"):
    return b"From: ann@example.org\nTo: %s\nDate: %s\nMessage-ID: <1@example.org>\nSubject: %s\nMIME-Version: 1.0\n%s" % (to, date, subject, rest)

dates = {"nozone.eml": b"Mon, 4 Mar 2019 10:00:00", "colon.eml": b"Mon, 04 Mar 2019 10:00:00 +01:00", "ctime.eml": b"Mon Mar  4 10:00:00 2019", "iso.eml": b"2019-03-04T10:00:00Z"}
if CONTROL: dates = dict.fromkeys(dates, b"Mon, 04 Mar 2019 10:00:00 +0000")
dates["est.eml"] = b"Thu, 28 Feb 2019 21:00:00 " + (b"-0500" if CONTROL else b"EST")
os.environ["TZ"] = "UTC"
hosts, (a,) = cluster(1, 1); space(a, "s", hosts)
for name, date in dates.items(): a.put(f"s:{name}", mail(b"\nThe dredging bids.\n", date=date))
paths = lambda *query: [h["path"] for h in a.json("search", *query)["hits"]]
setup(len(paths("dredging")) == len(dates), "search works")
known = paths("dredging", "after:2019-03", "before:2019-04") + paths("--skipped")
missed = [name for name in dates if name not in known]
if missed: print("mail of March 2019 that a search of that month neither finds nor counts:", ", ".join(missed)); sys.exit(1)
print("every message is found in its month")
