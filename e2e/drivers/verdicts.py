#!/usr/bin/env python3
"""verdicts.py RECORD.json: judges a record that ledger.py kept, and then shows that each check can fail.

For that it forges one answer at a time in a copy of the record, and expects the check to notice. Exits 1 if one does not.
"""
import collections, json, sys

WELL = 10
CHECKS = {}


def safe(w):
    """Whether the write must be there at the end."""
    return w.get("state") in ("saved", "replicated") or w.get("kept")


def check(promise, forgery):
    """A check takes one event, and gives None if that is not its case, or else whether it is right. The forgery makes a right one wrong."""
    def add(f):
        CHECKS[promise] = f, forgery
        return f
    return add


class Record:
    def __init__(self, record):
        self.events, self.writes, self.granted = record["events"], record["writes"], record["granted"]
        self.versions, self.by_version = collections.defaultdict(list), {w["version"][:12]: w for w in self.writes if "version" in w}
        for w in self.writes:
            self.versions[w["path"]].append(w)
        self.erasures = {e["path"]: e for e in self.events if e["op"] == "erase"}
        self.heard = {(e["p"], e["to"], e["scope"]): e["t1"] for e in self.events if e["op"] == "heard"}
        self.cuts = {(e["to"], e["scope"]): e["t0"] for e in self.events if e["op"] == "cut"}

    def member(self, e):
        return e["p"] in self.granted[e["scope"]] and e["t1"] < self.cuts.get((e["p"], e["scope"][0]), 1e9)

    def due(self, e, path):
        """The latest write to a path that all hosts had 10 s before the time that an answer claims."""
        if self.member(e) and e["t1"] < self.erasures.get(path, {"t0": 1e9})["t0"]:
            return next((w for w in self.versions[path][::-1] if w.get("state") == "replicated" and w["t1"] < claimed(e) - WELL), None)

    def shown(self, e):
        """The writes that an answer shows."""
        listed = [self.by_version[v] for v in e.get("listed", {}).values() if v in self.by_version]
        return listed + [self.writes[i] for i in (e.get("got"), e["w"] if e.get("hits") else None) if i is not None]


def claimed(e):
    return min(e["t0"], e.get("as_of", 1e9))


def showing(r, pick):
    return next((dict(got=w["id"]) for w in r.writes[::-1] if pick(w)), None)


def after_cut(r, e, w):
    return w["t0"] > r.heard.get((w["p"], e["p"], w["scope"][0]), 1e9)


@check("P30 a read gives the bytes that were written", lambda r, e: dict(got=None))
def right_bytes(r, e):
    if "got" in e:
        return e["got"] is not None and (e["got"] == e["w"] if e["by_version"] else r.writes[e["got"]]["path"] == r.writes[e["w"]]["path"])


@check("P35 P37 a read is as new as it says", lambda r, e: dict(code=404, got=None))
def current_read(r, e):
    if e["op"] == "get" and e["code"] in (200, 403, 404) and (due := r.due(e, r.writes[e["w"]]["path"])):
        if not e["by_version"]:
            return e.get("got") is not None and e["got"] >= due["id"]
        return e["code"] == 200 if e["w"] <= due["id"] else None


@check("P35 P84 a list is as new as it says", lambda r, e: dict(listed={}))
def current_list(r, e):
    if "listed" in e and (due := [w for path, ws in r.versions.items() if ws[0]["scope"] == e["scope"] and (w := r.due(e, path))]):
        e["short"] = [w["id"] for w in due if w["resource"] not in e["damaged"] and (
            w["path"] not in e["listed"] or r.by_version.get(e["listed"][w["path"]], w)["id"] < w["id"])]
        return not e["short"]


@check("P68 a search that admits no gap finds the current text, and none finds an old one", lambda r, e: dict(hits=[] if e["hits"] else ["old"]))
def current_search(r, e):
    if "hits" in e and (w := r.writes[e["w"]])["text"] and (due := r.due(e, w["path"])) and "old" not in e["gaps"]:
        if due["id"] > w["id"]:
            return not e["hits"]
        if due is w and not e["gaps"] and not any(x["id"] > w["id"] and x["t0"] < e["t1"] for x in r.versions[w["path"]]):
            return e["hits"] == [w["path"]]


@check("B2 P3 nobody is shown a scope that was never theirs", lambda r, e: showing(r, lambda w: w["scope"] == e["scope"]))
def closed(r, e):
    if e["op"] in ("get", "ls", "search") and e["code"] and e["p"] not in r.granted[e["scope"]]:
        return not r.shown(e)


@check("B3 P19 P95 whoever was put out is shown nothing that was written in that knowledge", lambda r, e: showing(r, lambda w: after_cut(r, e, w)))
def removed(r, e):
    if e["op"] in ("get", "ls", "search") and e["code"] and e["t1"] > r.cuts.get((e["p"], e["scope"][0]), 1e9):
        return not any(after_cut(r, e, w) for w in r.shown(e))


@check("P51 P68 a current answer shows nothing that was erased 10 s before", lambda r, e: showing(r, lambda w: w["path"] in erased_before(r, e)))
def erased(r, e):
    if e["op"] in ("get", "ls", "search") and e["code"] == 200 and "old" not in e.get("gaps", []) and (paths := erased_before(r, e)):
        return not any(w["path"] in paths for w in r.shown(e))


def erased_before(r, e):
    return {path for path, x in r.erasures.items() if x.get("confirmed") and x["t1"] < claimed(e) - WELL}


@check("P29 a write that failed is never listed", lambda r, e: dict(listed=dict.fromkeys(failed(r), "")))
def no_effect(r, e):
    if "listed" in e and (paths := failed(r)):
        return not paths & set(e["listed"])


def failed(r):
    return {path for path, ws in r.versions.items() if ws[0].get("code", 0) >= 400}


@check("B4 P25 a saved write can be read at the end", lambda r, e: dict(code=503))
def nothing_lost(r, e):
    if e["op"] == "read back" and r.writes[e["w"]]["path"] not in r.erasures:
        return e["code"] == 200


@check("B5 P33 holdings are exact 60 s after the last fault", lambda r, e: dict(extra=1))
def exact(r, e):
    if e["op"] == "holdings":
        return not e["extra"] and not e["lacks"]


def report(record):
    r, cases, found = Record(record), collections.Counter(), collections.defaultdict(list)
    for e in r.events:
        for promise, right in [(e["promise"], e["holds"])] if e["op"] == "claim" else [(p, f(r, e)) for p, (f, _) in CHECKS.items()]:
            cases[promise] += right is not None
            if right is False:
                found[promise].append(str({k: v for k, v in e.items() if k != "listed"})[:600])
    count = lambda items: ", ".join(f"{k} {n}" for k, n in sorted(collections.Counter(items).items()))
    print("requests:", count(f"{e['op']} {e['code']}:" for e in r.events if e["code"] != 1 and e["op"] not in ("start", "setup", "audit")))
    print("plan:", "; ".join(f"{f['t0']:.1f}-{f['t1']:.1f} {f['kind']} {f['p']}" for f in record["faults"]))
    print("cases:", *[f"{n:6} {promise}" for promise, n in sorted(cases.items())], sep="\n")
    print("converged after", *[e["took"] for e in r.events if e["op"] == "settled"], "s")
    for promise, items in found.items():
        print(f"VIOLATION: {promise}: {len(items)}", *items[:5], sep="\n    ")
    print(*record["broken"], f"seed {record['seed']}: " + ("VIOLATED: " + "; ".join(found) if found else "the run itself broke" if record["broken"] else "no violation"), sep="\n")
    return 1 if found else 2 * bool(record["broken"])


def forge(record):
    r, missed = Record(record), False
    for promise, (f, forgery) in CHECKS.items():
        forged = next((e | change for e in r.events if f(r, e) and (change := forgery(r, e))), None)
        noticed = forged and f(r, forged) is False
        print("no case:" if not forged else "noticed:" if noticed else "MISSED: ", promise)
        missed |= bool(forged) and not noticed
    return missed


if __name__ == "__main__":
    if len(sys.argv) != 2:
        print(__doc__)
        sys.exit(2)
    with open(sys.argv[1]) as file:
        kept = json.load(file)
    sys.exit(max(report(kept), forge(kept)))
