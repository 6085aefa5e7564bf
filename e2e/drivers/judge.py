#!/usr/bin/env python3
"""judge.py [--forge | --story N] RECORD...: judges records of mixed.py against the promises, with no code of the product's. Exits 1 on a finding."""
import collections, datetime, json, re, sys

TOKEN, WELL = re.compile(r"[kZ]q[a-p]{4}x"), 10
CHURN, NEW, GUESTS, PERSON = ["x1", "x2", "x3"], ["n1", "n2", "n3"], ["g1", "g2"], dict(o2="o", o3="o", w1b="w1", x3="w2")
WRITES = ("put", "rename", "move", "rm", "restore", "accept", "decline")
tokens = lambda text: set(TOKEN.findall(text or ""))
ok = lambda e: e["code"] in (200, 202)
maybe = lambda e: e["code"] in (0, 200, 202) and "ConnectionRefused" not in e.get("err", {}).get("message", "") and "FileNotFound" not in e.get("err", {}).get("message", "")
safe = lambda e: ok(e) and e["out"].get("state") in ("saved", "replicated")
everywhere = lambda e: ok(e) and e["out"].get("state") == "replicated"
where = lambda e: e["q"].get("doc") or e["q"]
res = lambda e: where(e).get("resource")
code = lambda e: e.get("err", {}).get("code")
CHECKS = []
def check(f): CHECKS.append(f); return f


class Record:
    def __init__(self, r):
        self.others = {n: {"A": 3} for n in CHURN + NEW}; self.__dict__.update(r)
        self.by, self.of, self.text, self.info, self.parents, self.put, self.made = collections.defaultdict(list), collections.defaultdict(list), {}, {}, collections.defaultdict(set), {}, {}
        self.scope, self.name, self.anc, self.found, self.cases = {v: k for k, v in self.ids.items()}, {v: k for k, v in self.devices.items()}, {}, [], collections.Counter()
        self.remade = {}  # the first ID of a save that its device made again -> the version that stands for it
        self.end = collections.defaultdict(dict)  # (device, phase) -> (op, resource or scope) -> event
        for e in self.events:
            self.by[e["op"]].append(e); self.of[e.get("story"), e["op"]].append(e)
            if e["op"] in WRITES and ok(e): self.made[e["out"]["version"]] = e
            if e["op"] == "put" and ok(e):
                v = e["out"]["version"]; self.put[v], self.text[v] = e, e["text"]
                if "base" in e["q"]: self.parents[v].add(e["q"]["base"])
            if e["op"] == "log" and ok(e):
                for v in e["out"]:
                    if not v.get("locked"): self.info[v["version"]] = v
                    for first in v.get("was", []): self.remade[first] = v
                    if not v.get("after_gap"): self.parents[v["version"]].update(v["parents"])
            if e["phase"] != "load" and "version" not in e["q"]: self.end[e["p"], e["phase"]][e["op"], res(e) or e["q"].get("scope") or e["q"].get("space") or e["q"].get("target") or e.get("public")] = e
        for e in self.by["get"]:
            if ok(e): self.text.setdefault(e["out"]["version"], e["out"]["text"])
        self.docs = {d["resource"]: dict(d, scope=s) for s, i in self.ids.items() for d in self.final("ls", i) or []}
        self.story_docs = collections.defaultdict(list)
        for d in self.docs.values():
            if m := re.match(r"s(\d+)/", d["path"]): self.story_docs[int(m[1])].append(d)
        self.aside = {v["version"]: v for i in self.ids.values() for v in self.final("aside", i) or []}
        self.groups = {e["out"]["group"]: e for e in reversed(self.by["share"]) if ok(e)}

    def final(self, op, key, p="o", phase="final"): return self.end[p, phase].get((op, key), {}).get("out")
    def standing(self, e):
        """The resource and version that a write has in the end."""
        out = e["out"]
        while out["version"] in self.remade: out = self.remade[out["version"]]
        return out["resource"], out["version"]
    def followed(self, comment):
        """Whether a comment that was not yet saved when its story moved has been made again at a new place."""
        return not safe(comment) and self.tried(comment["story"], "move") and any(comment["said"] in json.dumps(self.final("comments", d["resource"])) for d in self.story_docs[comment["story"]] if d["resource"] != res(comment))
    def entangled(self, story):
        """The resources of a story that are disputed, and in which a colleague has built on a removed writer's disputed version."""
        logs = {d["resource"]: self.final("log", d["resource"]) or [] for d in self.story_docs[story]}
        return {k for k, log in logs.items() for v in log if v.get("disputed") and any(x["device"] != v["device"] and v["version"] in self.past(x["version"]) for x in log)}
    def tried(self, story, *ops): return [e for op in ops for e in self.of[story, op] if maybe(e)]
    def past(self, v):
        if v not in self.anc: self.anc[v] = set(); self.anc[v] = set(self.parents[v]).union(*(self.past(p) for p in list(self.parents[v])))
        return self.anc[v]
    def judge(self, what, holds, e=None, *more):
        self.cases[what] += 1
        if not holds: self.found.append((what, (self.line(e) if e else "") + " | " + " ".join(map(str, more))))
    def as_of(self, e):
        stale = e.get("stale") or (e["out"].get("freshness") if isinstance(e["out"], dict) else None)
        if not stale: return e["t0"]
        return min(e["t0"], datetime.datetime.fromisoformat(re.sub(r"(\.\d{6})\d+", r"\1", stale["as_of"])).timestamp() - self.start) if stale.get("as_of") else -1
    def lost_disk(self, e):
        """Whether the disks that an acknowledged write was promised to be on may all have gone."""
        lost = [f for f in self.faults if f["kind"] in ("wipe", "rollback") and f["t1"] > e["t0"]]
        return any(f["p"] == e["p"] for f in lost) and (not safe(e) or not everywhere(e) and len(lost) > 1)
    def counts(self, e): return ok(e) and e["p"] not in CHURN + GUESTS and not self.lost_disk(e)
    def unsaid(self, e): return any(x["q"]["comment"] in (e["out"]["comment"], e["out"]["thread"]) for x in self.tried(e["story"], "unsay"))
    def calm(self, t0, t1): return not any(f["t0"] < t1 and f["t1"] > t0 - 15 for f in self.faults)
    def live(self, story): return [d for d in self.story_docs[story] if not d.get("deleted") and not d.get("only_set_aside")]
    def now_text(self, d, p="o"): return (self.final("get", d["resource"], p) or {}).get("text")
    def line(self, e):
        q, out = {**e["q"], **e["q"].get("doc", {})}, e["out"] if isinstance(e["out"], dict) else {}
        short = lambda v: self.scope.get(v) or (v[:6] if len(v) > 50 else v) if isinstance(v, str) else v
        said = " ".join(f"{k}={short(v)}" for k, v in q.items() if k not in ("doc", "wait", "timeout", "who", "link", "limit", "despite", "text") and (k, v) != ("confirmed", True))
        more = " ".join(f"{k}={e[k]}" for k in ("kind", "adds", "cuts", "guest", "to", "said", "mention") if e.get(k) and (k != "adds" or e.get("kind") != "create"))
        got = " ".join(f"{k}={short(out[k])}" for k in ("resource", "version", "state", "confirmed", "group", "from", "comment", "withdrawn", "stale", "conflict_copy", "stays") if out.get(k))
        return f"s{e.get('story', '')} {e['t0']:.2f}-{e['t1']:.2f} {e['p']} {e['op']} {said} {more} -> {e['code']} {got} {e.get('err', {}).get('message', '')[:200]}{' STALE' * ('stale' in e)}"


@check
def texts(r):
    # Prose merges word by word. A paragraph is its fixed words, with only those words and names that some writer gave it.
    frame = lambda p: re.sub(r"seen by .*? near", "seen by near", re.sub(r" kq\w{4}x", "", p))
    given = collections.defaultdict(set)
    for p in {p for e in r.by["put"] for p in e["text"].split("\n")}: given[frame(p)] |= tokens(p)
    for e in r.by["comment"]:
        for words in given.values() if e.get("adds") else []:
            if e["q"]["passage"]["quote"] in words: words.update(e["adds"])
    merged = lambda p: "[...]" in p or frame(p) in given and tokens(p) <= given[frame(p)] and (not p.startswith("the ") or re.search(r"seen by (someone|Zq\w{4}x) near", p))
    seen = set()
    for e in r.by["get"]:
        if ok(e):
            v, text = e["out"]["version"], e["out"]["text"]
            r.judge("P30 a version has the same bytes everywhere", r.text[v] == text, e)
            if v not in r.put and v not in seen and "story" in e:
                seen.add(v); words = TOKEN.findall(text)
                r.judge("P64 a merge has only paragraphs that someone wrote", all(map(merged, text.split("\n"))), e, [p for p in text.split("\n") if not merged(p)][:2])
                if r.parents[v] and all(p in r.text and len(TOKEN.findall(r.text[p])) == len(tokens(r.text[p])) for p in r.parents[v]) and r.info[v].get("action") != "restored":
                    r.judge("P63 a merge doubles nothing", len(words) == len(set(words)), e, [w for w in set(words) if words.count(w) > 1])
    for e in r.by["getbulk"]: r.judge("P30 a version has the same bytes everywhere", ok(e) and e["out"]["same"], e)
    shown = set().union(*map(tokens, r.text.values()))
    for e in r.by["put"]:
        if e["code"] >= 400 and e["adds"]: r.judge("P29 a write that failed took no effect", not shown & set(e["adds"]), e)


@check
def durable(r):
    for v, e in r.made.items():
        s = e["story"]
        if e["q"]["scope"] not in r.scope or r.lost_disk(e) or e["p"] in CHURN and not safe(e) or r.tried(s, "erase") or any(x["q"]["version"] == v for x in r.tried(s, "erasev")): continue
        for p, phase in [("o", "final")] + [("o3", "restart")] * bool(r.devices["o3"]):
            resource, version = r.standing(e); log = r.final("log", resource, p, phase) or []
            r.judge("B4 P25 P28 P55 P56 an acknowledged version stays in the history", any(x["version"] == version and not x.get("locked") for x in log), e, "on", p)
    listed = {(e["p"], x["version"]) for e in r.by["log"] if ok(e) for x in e["out"]}
    for v, e in r.made.items():
        if v in r.remade: r.judge("P56 only a save that no other device had is made again", not safe(e) and not any(p != e["p"] and (p, v) in listed for p in r.devices), e)
    for e in r.by["get"]:
        if e["phase"] != "load" and "version" in e["q"]: r.judge("B4 P33 a listed version can be read in the end", ok(e), e)
    for e in r.by["bulk"]:
        if r.counts(e): r.judge("B4 P25 P28 P55 P56 an acknowledged version stays in the history", e["out"]["resource"] in r.docs, e)
    for e in r.by["comment"]:
        before = e["p"] in CHURN and safe(e) and not any(x["to"] == e["p"] and x["t0"] < e["t1"] for x in r.by["revoke"])
        if (r.counts(e) or before) and not r.tried(e["story"], "erase") and not r.unsaid(e) and (c := r.final("comments", res(e))):
            r.judge("B4 P21 P67 an acknowledged comment stays", e["said"] in json.dumps(c) or r.followed(e), e)
    for e in r.by["unsay"]:
        if r.counts(e): r.judge("P214 P51 an erased comment is gone", not any(e["said"] in json.dumps(g["out"]) for g in r.of[e["story"], "comments"] + r.of[None, "inbox"] if g["phase"] != "load"), e)


@check
def words_stay(r):
    for s in range(len(r.stories)):
        if r.tried(s, "erase", "erasev", "restore", "decline", "tidy"): continue
        kept = [v for d in r.live(s) for v in [d["version"], *d.get("concurrent", [])]] + list(r.aside)
        kept += [v for d in r.story_docs[s] if d.get("deleted") and not d.get("moved") for x in [d["version"], *d.get("concurrent", [])] for v in r.past(x)]
        kept += [v for e in r.of[s, "rm"] if ok(e) for v in r.past(e["out"]["version"])] * (not r.live(s))
        have = set().union(*(tokens(r.text.get(v)) for v in kept)) | {t for e in r.tried(s, "put") for t in e["cuts"]}
        for e in r.of[s, "put"]:
            ends = [x for x in r.tried(s, "unshare", "rm", "move") if x["t0"] < e["t1"]]
            if e["adds"] and (r.counts(e) or e["p"] in GUESTS and safe(e) and not ends):
                r.judge("P63 P65 saved words are in the text, a conflict copy or the review list", e["adds"][0] in have, e, r.stories[s]["kinds"])
        if any(r.counts(e) for e in r.of[s, "put"]) and not r.tried(s, "rm") and not r.entangled(s):
            r.judge("P206 P61 a document that nobody deleted is listed", [d for d in r.live(s) if "(conflict" not in d["path"]], None, f"s{s}", r.stories[s]["kinds"])


@check
def cuts_stay(r):
    for s in range(len(r.stories)):
        if r.tried(s, "erasev", "restore", "accept", "decline", "erase"): continue
        for e in r.of[s, "put"]:
            if not e["cuts"] or not r.counts(e): continue
            cut, v = set(e["cuts"]), e["out"]["version"]
            for d in r.live(s):
                if "(conflict" not in d["path"]:
                    what = "P64 P201 a cut word is not in the document in the end" if d["resource"] == res(e) else f"P201 P66 a cut word is not in the {'moved' if r.tried(s, 'move') else 'replaced'} document in the end"
                    r.judge(what, not cut & tokens(r.now_text(d)), e, "in", d["scope"], d["resource"][:6], "waits for review" * any(v == a or v in r.past(a) for a in r.aside))
            for c in r.of[s, "cp"]:
                if not (ok(c) and c["out"]["documents"] and c["t0"] > e["t1"] and safe(e)): continue
                made = c["out"]["documents"][0]
                if everywhere(e) and c["source"] == res(e) and c["q"]["to_scope"] == r.ids["A"]:  # It has new readers, so the hosts are asked first.
                    r.judge("P66 a copy for new readers never has a word whose cut the hosts had", not cut & tokens(r.text.get(made["version"])), c, "cut by", r.line(e))
                if (d := r.docs.get(made["resource"])) and not d.get("deleted"):
                    r.judge("P201 a copy made after a cut lacks the word in the end", not cut & tokens(r.now_text(d)), c, "cut by", r.line(e))
            for g in r.of[s, "get"]:
                if ok(g) and "version" not in g["q"] and res(g) == res(e) and (everywhere(e) and r.as_of(g) > e["t1"] + WELL or g["p"] == e["p"] and g["t0"] > e["t1"] and g["life"] == e["life"]):
                    r.judge("P201 get never shows a word that the device knows to be cut", not cut & tokens(g["out"]["text"]), g, "cut by", r.line(e))


@check
def deletions(r):
    for e in r.by["rm"]:
        if r.counts(e) and not r.tried(e["story"], "restore", "accept"):
            r.judge("P61 P201 a deleted document stays deleted", res(e) not in [d["resource"] for d in r.live(e["story"])], e)
            if len([m for m in r.tried(e["story"], "move")]) == 1 and not r.tried(e["story"], "erase", "erasev") and "replace" not in r.stories[e["story"]]["kinds"]:
                r.judge("P61 P201 a move does not undo a deletion", not [d for d in r.live(e["story"]) if "(conflict" not in d["path"]], e)


@check
def reviews(r):
    for e in r.by["decline"] + r.by["accept"]:
        s, w = e["story"], r.put.get(e["q"]["version"])
        if not r.counts(e) or not w or not w["adds"] or r.tried(s, "restore", "erase", "erasev", "accept" if e["op"] == "decline" else "decline"): continue
        there = lambda docs: any(w["adds"][0] in tokens(r.text.get(v)) for d in docs for v in [d["version"], *d.get("concurrent", [])])
        if e["op"] == "decline" and not any(x is not w and x["p"] != w["p"] and w["adds"][0] in x["text"] and x["t0"] < e["t0"] for x in r.tried(s, "put")):
            r.judge("P21 P55 a declined edit is not in the document", not there([d for d in r.live(s) if "(conflict" not in d["path"]]), e, "by", w["p"])
        elif e["op"] == "accept" and not r.tried(s, "rm", "tidy") and not any(w["adds"][0] in x["cuts"] for x in r.tried(s, "put")):
            r.judge("P21 P61 an accepted edit is in the document or a conflict copy", there(r.live(s)) or any(w["adds"][0] in tokens(r.text.get(v)) for v in r.aside), e, "by", w["p"])


@check
def erasures(r):
    for e in r.by["erase"] + r.by["erasev"]:
        if not ok(e) or not e["out"]["confirmed"] and not r.counts(e): continue
        v, s = e["q"].get("version"), e["story"]
        after = lambda g: g["phase"] != "load" or e["out"]["confirmed"] and r.as_of(g) > e["t1"] + WELL or g["p"] == e["p"] and g["t0"] > e["t1"] and g["life"] == e["life"]
        hit = lambda x: x["resource"] == res(e) and (not v or x.get("version") == v)
        for g in r.of[s, "get"]:
            if after(g) and res(g) == res(e): r.judge("P51 what is erased cannot be read", not (ok(g) and hit(g["out"])), g, "after", r.line(e))
        for g in r.of[s, "log"] + r.of[s, "ls"] + r.of[None, "ls"]:
            if after(g) and ok(g) and g["q"]["scope"] == where(e)["scope"]: r.judge("P51 what is erased is not listed", not any(map(hit, g["out"])), g, "after", r.line(e))
        for g in r.by["search"] + r.by["inbox"]:
            if ok(g) and after(g): r.judge("P68 P147 search and the inbox forget what is erased", not any(map(hit, g["out"].get("hits") or g["out"].get("entries") or [])), g, "after", r.line(e))
        if not v:
            blobs = {b for w in r.of[s, "put"] if ok(w) and w["out"]["resource"] == res(e) for b in w["out"]["blobs"]}
            for g in r.by["blobs"]: r.judge("P51 P119 no peer holds an erased document's blobs", not blobs & set(g["out"] or []), g, "after", r.line(e))
        for group, share in r.groups.items():
            if res(share) == res(e):
                twin = v and any(r.text.get(x["version"]) == r.text.get(v) for x in r.final("log", res(e)) or [])
                got = [g for g in r.by["get"] if g["phase"] == "final" and g["q"]["scope"] == group and ok(g) and (not v or g["out"]["text"] == r.text.get(v) and not twin)]
                r.judge("P52 an erasure takes the guest's copy", not got, e, *map(r.line, got[:1]))


@check
def current(r):
    writes = collections.defaultdict(list)
    for e in r.made.values(): writes[e["out"]["resource"]].append(e)
    due = lambda w, g: w["out"].get("version") not in r.remade and w["p"] not in CHURN + GUESTS and (everywhere(w) and w["t1"] + WELL < r.as_of(g) or w["p"] == g["p"] and w["t1"] < g["t0"] and not any(f["p"] == w["p"] and f["kind"] in ("wipe", "rollback") for f in r.faults))
    for s in range(len(r.stories)):
        if r.tried(s, "erase", "erasev"): continue
        for g in r.of[s, "get"] + r.of[s, "ls"] + r.of[s, "log"]:
            if r.scope.get(g["q"]["scope"]) not in r.levels.get(g["p"], {}) or "version" in g["q"]: continue
            if g["op"] == "ls" and ok(g):
                listed = {d["resource"]: d["version"] for d in g["out"]}
                late = [w for op in WRITES for w in r.of[s, op] if ok(w) and op != "accept" and w["q"].get("to_scope", w["q"]["scope"]) == g["q"]["scope"] and due(w, g) and
                        (w["out"]["resource"] not in listed or listed[w["out"]["resource"]] in r.past(w["out"]["version"]))]
            elif g["op"] == "log" and ok(g): late = [w for w in writes[res(g)] if due(w, g) and w["out"]["version"] not in {v["version"] for v in g["out"]}]
            elif ok(g): late = [w for w in writes[res(g)] if due(w, g) and g["out"]["version"] in r.past(w["out"]["version"])]
            else:
                if g["op"] == "ls" or not r.tried(s, "rm", "move", "tidy") and "churn" not in r.stories[s]["kinds"]: r.judge("P37 P164 a member is never told not_found or forbidden of what is there", code(g) not in ("not_found", "forbidden"), g)
                continue
            r.judge("P35 P39 an answer has what all hosts had 10 s before, and the device's own writes", not late, g, "lacks", *map(r.line, late[:1]))
        for g in r.of[s, "comments"]:
            if ok(g) and g["p"] in r.levels and not g["out"].get("locked"):
                late = [w for w in r.of[s, "comment"] if ok(w) and res(w) == res(g) and due(w, g) and not r.unsaid(w) and w["said"] not in json.dumps(g["out"]) and not r.followed(w)]
                r.judge("P35 comments are current", not late, g, "lacks", *map(r.line, late[:1]))


@check
def access(r):
    needs = dict(get=1, ls=1, log=1, comments=1, comment=2, put=3, rename=3, move=3, rm=3, restore=3, accept=3, decline=3, share=4, publish=4, withdraw=4)
    for e in r.events:
        scope = r.scope.get(where(e).get("scope"))
        need = 3 if e["op"] == "decide" and e["q"]["accept"] else needs.get(e["op"])
        level = (r.levels.get(e["p"]) or r.others.get(e["p"], {})).get(scope, 0) if scope else dict(g1=3, g2=2).get(e["p"], 4)
        if need and need > level: r.judge("B2 B6 P3 P67 P106 P146 nobody does more than their level allows", not ok(e), e)
        elif need and scope and e["p"] in r.levels and e["op"] != "accept": r.judge("P164 a member is not refused what their level allows", code(e) != "forbidden", e)
        if e["op"] in ("search", "inbox") and ok(e) and e["p"] not in GUESTS:
            may = r.levels.get(e["p"]) or r.others[e["p"]]
            r.judge("P68 P147 search and the inbox show only readable scopes", all(r.scope.get(x["scope"]) in may for x in e["out"].get("hits") or e["out"].get("entries") or [] if "@public" not in x["scope_path"]), e)
        if e["op"] == "put" and ok(e) and r.counts(e) and scope != "B" and e["q"]["wait"] != "local" and r.calm(e["t0"], e["t1"] + WELL):
            r.judge("P31 in calm times a write is delivered within 10 s", not any(ok(g) and g["p"] in r.levels and res(g) == res(e) and "version" not in g["q"] and e["t1"] + WELL < g["t0"] and r.calm(e["t0"], g["t1"]) and
                    g["out"]["version"] in r.past(e["out"]["version"]) for g in r.of[e["story"], "get"] if not r.tried(e["story"], "erasev")), e)
        if e["op"] == "blob": r.judge("B2 P8 a hash alone grants nothing", not ok(e) and code(e) != "invalid", e)
        if e["op"] in ("move", "cp") and not e["q"]["confirmed"] and e["q"]["to_scope"] == r.ids["A"]: r.judge("P66 P210 a move or copy to more readers asks first", not ok(e), e)
        if e["code"]: r.judge("P78 no request ends in an internal error", e["code"] != 500, e)
        if e["code"] == 200 and e["op"] in WRITES: r.judge("P82 200 means that the wanted state was reached", everywhere(e) or e["out"]["state"] == e["q"]["wait"] or safe(e) and e["q"]["wait"] == "local", e)
    r.judge("P113 P68 P115 no home or log has a text or a path unencrypted", not r.plain, None, r.plain)
    r.judge("no peer exits by itself or fails to start", not [f for f in r.faults if f["kind"] in ("died", "no start")], None, [f for f in r.faults if f["kind"] in ("died", "no start")])


@check
def removals(r):
    for n in [n for n in CHURN if n in r.devices]:
        cuts = [e for e in r.by["revoke"] if e["to"] == n and maybe(e)]
        grants = [e for e in r.by["grant"] if e["to"] == n and maybe(e)]
        for cut in cuts:
            back = min([g["t0"] for g in grants if g["t0"] > cut["t0"]], default=1e9)
            secret = {t for w in r.by["put"] if ok(cut) and w["p"] != n and (w["p"] == cut["p"] and w["t0"] > cut["t1"] or cut["code"] == 200 and w["t0"] > cut["t1"] + 60) for t in w["adds"]}
            for g in r.by["get"]:
                if g["p"] == n and cut["t1"] < g["t1"] < back: r.judge("B3 P15 P19 a removed person reads nothing that was written knowing of it", not ok(g) or not secret & tokens(g["out"]["text"]), g)
            if back == 1e9 and ok(cut): r.judge("B5 P20 a removed device deletes its copy", not r.final("blobs", None, n), cut, len(r.final("blobs", None, n) or []), (r.final("status", None, n) or {}).get("spaces"))
        for v, w in r.made.items():
            log = {x["version"]: x for x in r.final("log", w["out"]["resource"]) or []}
            if w["p"] != n or r.tried(w["story"], "erase", "erasev"): continue
            last = max([e for e in cuts + grants if e["t0"] < w["t1"]], key=lambda e: e["t0"], default=None)
            if safe(w) and (not last or last["op"] == "grant" and any(g["p"] == n and g["t1"] < w["t0"] and (ok(g) and "stale" not in g and last["t1"] + 20 < g["t0"] or
                    code(g) == "forbidden" and g["q"]["scope"] == r.ids["A"] and g["t0"] > max(c["t0"] for c in cuts if c["t0"] < last["t0"])) for g in r.by["ls"])):  # surely under the new grant
                r.judge("P21 P158 what was saved before a removal stays", v in log and not log[v].get("set_aside"), w, "disputed" * bool(log.get(v, {}).get("disputed")))
            elif last and last["op"] == "revoke" and last["code"] == 200 and last["t1"] < w["t0"] and not r.tried(w["story"], "accept", "decline"):
                built = [r.name.get(x["device"]) for x in log.values() if v in r.past(x["version"]) and r.name.get(x["device"]) != n]
                r.judge("P23 what is signed after a confirmed removal is set aside", v not in log or log[v].get("set_aside") and (not log[v].get("disputed") or w["out"]["resource"] in r.entangled(w["story"])), w, "disputed" * bool(log.get(v, {}).get("disputed")), "built on by", built[:3], "cut at", last["t1"])
            if w["op"] == "put" and w["adds"] and not safe(w) and not any(w["adds"][0] in x["cuts"] for x in r.of[w["story"], "put"]) and not r.tried(w["story"], "rm", "restore"):
                r.judge("P22 a removed person's unsaved work is kept", v in log or any(w["adds"][0] in (u["out"] or {}).get("text", "") for u in r.by["unsaved text"]), w)


@check
def newcomers(r):
    for n in NEW:
        grant = next((e for e in r.by["grant"] if e["to"] == n and maybe(e)), None)
        if not grant: continue
        # What the granter's device had shown or written before the grant
        knew = {v for e in r.events if e["p"] == grant["p"] and e["life"] == grant["life"] and e["t1"] < grant["t0"] and ok(e) and e["op"] in ("ls", "log", *WRITES)
                for x in (e["out"] if isinstance(e["out"], list) else [e["out"]]) for v in [x["version"], *r.past(x["version"])]}
        for g in r.by["get"]:
            if g["p"] != n or not ok(g) or "story" not in g or g["phase"] == "restart" or r.docs.get(res(g), {}).get("path", "s")[0] == "c": continue
            s, v = g["story"], g["out"]["version"]
            if r.tried(s, "restore", "accept", "erasev"): continue
            gone = [w for w in r.of[s, "rm"] if r.counts(w) and res(w) == res(g) and w["out"]["version"] in knew]
            r.judge("P60 a grant does not open what was deleted before it", not gone, g, "granted", grant["t0"], "written", r.made.get(v, {}).get("t0"))
            if grant["q"].get("no_history"):
                cut = [w for w in r.of[s, "put"] if r.counts(w) and res(w) == res(g) and w["out"]["version"] in knew and set(w["cuts"]) & tokens(g["out"]["text"])]
                r.judge("P60 a newcomer without history reads no word that was cut before", not cut, g, "granted", grant["t0"], "written", r.made.get(v, {}).get("t0"), r.info.get(v, {}).get("action"))


@check
def guests(r):
    team = {e["said"] for e in r.by["comment"] if e["p"] not in GUESTS and "thread" not in e["q"]}
    for g in r.by["comments"]:
        if g["p"] in GUESTS and ok(g): r.judge("P13 a guest sees none of the team's comments", not team & set(re.findall(r"cq\w{4}x", json.dumps(g["out"]))), g)
        elif ok(g) and max((r.levels.get(g["p"]) or r.others[g["p"]]).values()) < 4: r.judge("P150 only admins see a guest's comments", not any(t.get("guest") for t in g["out"]["threads"]), g)
    for g in r.by["get"]:
        if g["p"] in GUESTS and ok(g) and (share := r.groups.get(g["q"]["scope"])):
            s = share["story"]
            r.judge("P13 a guest gets one document", g["out"]["text"].startswith(f"story number {s}."), g)
            if not [e for e in r.tried(s, "restore", "accept", "erasev") if e["t0"] < share["t1"]]:
                cut = [w for w in r.of[s, "put"] if r.counts(w) and safe(w) and res(w) == res(share) and w["t1"] < share["t0"] and set(w["cuts"]) & tokens(g["out"]["text"])]
                r.judge("P13 P148 a guest reads no word whose cut was saved before the share", not cut, g, "shared", share["t0"], "cut", *map(r.line, cut[:1]))
    live = {x["group"]: x for i in r.ids.values() for x in r.final("shares", i) or []}
    for group, share in r.groups.items():
        n, d = share["guest"], r.docs.get(res(share), {"deleted": True})
        theirs = [r.now_text(x, n) for x in r.final("ls", group, n) or [] if not x.get("deleted") and "(conflict" not in x["path"]]
        if d.get("deleted"): r.judge("P14 a share ends with its document", group not in live and not any(theirs), share)
        elif group not in live: r.judge("P14 P20 an ended share leaves the guest nothing", not any(theirs), share)
        elif not live[group].get("held_back") and not d.get("disputed"): r.judge("P149 a guest's copy is in step, unless shares says that it is held back", theirs == [r.now_text(d)], share)
        if not d.get("deleted") and not r.tried(share["story"], "unshare", "rm", "move", "erase") and r.counts(share): r.judge("P13 a share that nobody ended lasts", group in live, share)


@check
def public(r):
    listed = {x["resource"]: x for s in "AB" for x in r.final("publications", r.ids[s]) or []}
    for g in r.by["public"]:
        s, k = g["story"], g["public"]
        published = [e for e in r.of[s, "publish"] if ok(e) and e["out"].get("resource") == k]
        if ok(g) and all(ok(e) and e["out"]["from"] in r.text for e in r.tried(s, "publish")):
            r.judge("P106 P107 a follower reads only a text that was published", g["out"]["text"] in [r.text[e["out"]["from"]] for e in r.tried(s, "publish")], g)
        if g["phase"] != "final" or not published: continue
        r.judge("P107 P109 a follower ends with what is listed as public", (r.final("follow", k, "f") or {}).get("version") == listed[k]["version"] and ok(g) if k in listed else not ok(g), g, k[:6], k in listed)
        last = max(e["t1"] for e in r.tried(s, "publish"))
        if [e for e in r.of[s, "withdraw"] if r.counts(e) and e["out"]["resource"] == k and e["t0"] > last]: r.judge("P109 P246 a withdrawal holds", not ok(g), g)
        home = r.scope[where(published[0])["scope"]][0]
        if not [d for d in r.live(s) if "(conflict" not in d["path"] and d["scope"][0] == home]: r.judge("P110 P52 a copy goes with its original", not ok(g), g, k[:6], r.stories[s]["kinds"])
        elif ok(g) and not r.tried(s, "restore", "erasev", "accept", "move"):
            at = min([e["t0"] for e in published if r.text.get(e["out"]["from"]) == g["out"]["text"]], default=0)
            cut = [w for w in r.of[s, "put"] if r.counts(w) and safe(w) and w["t1"] < at and set(w["cuts"]) & tokens(g["out"]["text"])]
            r.judge("P247 P201 no word stays public whose cut was saved before the publication", not cut, g, "published", at, "first" * (at == published[0]["t0"]), *map(r.line, cut[:1]))
        for e in r.of[s, "erasev"]:
            if ok(e) and ok(g) and not any(r.text.get(v["version"]) == g["out"]["text"] for d in r.story_docs[s] for v in r.final("log", d["resource"]) or []):
                r.judge("P52 an erased version's public copy goes", r.text.get(e["q"]["version"]) != g["out"]["text"], e)


@check
def agreement(r):
    pick = lambda x, *keys: tuple(json.dumps(sorted(v) if isinstance(v := x.get(k), list) else v or None) for k in keys)
    views = dict(ls=lambda o: {pick(d, "path", "resource", "version", "deleted", "concurrent", "set_aside", "disputed") for d in o}, get=lambda o: {o["version"]},
                 log=lambda o: {pick(v, "version", "set_aside", "disputed", "left_behind", "current") for v in o if v["resource"] == o[0]["resource"]}, aside=lambda o: {pick(v, "version", "disputed") for v in o if v["scope"] == key and (v.get("set_aside") or v.get("crossed_deletion"))},
                 shares=lambda o: {pick(x, "group", "level", "held_back") for x in o},
                 comments=lambda o: {pick(t, "comment", "resolved", "suggestion", "passage") + tuple(x["comment"] for x in t["replies"]) for t in o["threads"] if not t.get("guest")})
    back = [n for n in CHURN if max([e for e in r.by["revoke"] + r.by["grant"] if e["to"] == n and maybe(e)], key=lambda e: e["t0"], default=dict(op="grant", code=200))["op"] == "grant"]
    for (p, phase), answers in list(r.end.items()):
        for (op, key), e in answers.items():
            ours = r.end["o", "final"].get((op, key))
            if not ours or e is ours: continue
            if p in r.levels and op in views:
                a, b = (views[op](x["out"]) if ok(x) else {code(x)} for x in (ours, e))
                r.judge(f"P61 P161 P33 P94 all devices agree on {op}", a == b, e, "only o:", str(sorted(a - b)[:2])[:420], "only here:", str(sorted(b - a)[:2])[:420])
            elif op == "who" and min(r.levels.get(p, {"": 0}).values()) == 4:
                r.judge("B1 P1 admins agree on who has access", ok(e) and {pick(x, "person", "level") for x in e["out"] if x["level"] != "hold"} == {pick(x, "person", "level") for x in ours["out"] if x["level"] != "hold"}, e)
            elif op == "ls" and (p in back or p in NEW and any(ok(g) and g["to"] == p and not r.lost_disk(g) for g in r.by["grant"])):
                a, b = ({(d["resource"][:6], d["version"][:6], d["path"]) for d in x["out"] or [] if not d.get("deleted") and not d.get("only_set_aside") and "(conflict" not in d["path"]} for x in (ours, e))
                asked = {q["resource"][:6] for q in r.final("questions", key) or [] if q.get("holds") and p in ("n1", "n2")}  # An open question keeps a story from those without history.
                asked |= {k[:6] for s in range(len(r.stories)) for k in r.entangled(s) if p in ("n1", "n2")}  # A disputed one has no current text.
                a, b = ({d for d in x if d[0] not in asked} for x in (a, b))
                r.judge("P61 P84 P33 a newcomer lists every current document", a == b, e, "only o:", sorted(a - b)[:3], "only here:", sorted(b - a)[:3])
    for e in r.by["stat"]: r.judge("B5 P33 no document waits for its key 60 s after the heal", e["code"] != 503, e, e["path"])
    r.judge("B5 P33 all is in sync within 60 s of the heal", r.settled is not None, None, [(p, x["state"], x.get("reason"), x.get("unsaved"), x.get("pending")) for p in r.levels for x in (r.final("status", None, p) or {}).get("spaces", []) if x["state"] != "in sync" or x.get("unsaved") or x.get("pending")][:4])
    for e in r.by["blobs"]:
        if e["phase"] != "final" or e["p"] in CHURN + NEW or not ok(e): continue
        held, may = set(e["out"]), r.levels.get(e["p"]) or [s for s in r.ids if e["p"] in r.keepers[s[0]]]
        writes = [w for w in r.by["put"] + r.by["bulk"] if r.counts(w)]
        r.judge("B2 B5 B8 no peer holds a blob of a scope that is closed to it", not [w for w in writes if r.scope[w["q"]["scope"]] not in may and held & set(w["out"]["blobs"])], e)
        lacks = [w for w in writes if r.scope[w["q"]["scope"]] in may and not r.tried(w.get("story", -1), "erase", "erasev") and w["out"].get("version") not in r.remade and set(w["out"]["blobs"]) - held]
        if e["p"] != "lt": r.judge("B5 P33 P122 every peer holds all the blobs that it may", not lacks, e, len(lacks), *map(r.line, lacks[:1]))


@check
def search_and_inbox(r):
    for e in r.by["search"]:
        if not ok(e): continue
        word, hits = e["q"]["query"], [h for h in e["out"]["hits"] if h["scope"] in r.scope]
        r.judge("P68 P220 a hit has the word", all(word in r.text.get(h["version"], word) for h in hits), e)
        if e["phase"] == "final":
            want = {k for (op, k), g in r.end[e["p"], "final"].items() if op == "get" and ok(g) and word in g["out"]["text"]}
            r.judge("P68 search finds just the documents with the word", want == {h["resource"] for h in hits if not h.get("disputed")}, e, [r.docs.get(k, {}).get("path") for k in want], [h["path"] for h in hits], e["out"]["skipped"])
    for e in r.by["comment"]:
        n, d = e["mention"], r.docs.get(res(e))
        if n and r.counts(e) and not e["out"].get("unmatched") and PERSON.get(e["p"], e["p"]) != n and d and not d.get("deleted") and not d.get("only_set_aside") and not r.tried(e["story"], "erase") and not r.unsaid(e) and (box := r.final("inbox", None, n)):
            if not [m for m in r.by["mark"] if maybe(m) and m["thread"] == e["out"]["thread"] and n == "w1"]:
                r.judge("P147 a mention reaches the inbox", any(x.get("thread") == e["out"]["thread"] and x["kind"] == "mention" for x in box["entries"]), e)
    for a, b in ("o", "o2"), ("w1", "w1b"):
        x, y = ({(t["kind"], t.get("thread", "")[:6], t["path"]) for t in (r.final("inbox", None, n) or {}).get("entries", []) if t.get("thread")} for n in (a, b))
        r.judge("P217 a person's devices have the same inbox", x == y, None, a, x - y, b, y - x)
    for e in r.by["decide"]:
        if r.counts(e) and e["q"]["accept"] and (t := next((t for t in (r.final("comments", res(e)) or {}).get("threads", []) if t["comment"] == e["q"]["thread"]), None)):
            r.judge("P213 an acceptance wins", t["suggestion"]["status"] == "accepted", e)
    shown = set().union(*map(tokens, r.text.values()))
    for e in r.by["comment"]:
        if ok(e) and e.get("adds") and not [d for d in r.tried(e["story"], "decide") if d["q"]["thread"] == e["out"]["thread"] and d["q"]["accept"]]:
            r.judge("P146 P67 suggested words are in no text unless a writer accepted them", e["adds"][0] not in shown, e)


@check
def stream(r):
    got = {x.get("version") for x in r.streamed if x["kind"] == "version"}
    if not any(x["kind"] == "missed" for x in r.streamed):
        for v, e in r.made.items():
            if any(x["version"] == v and not x.get("set_aside") for x in r.final("log", e["out"]["resource"], "rd") or []): r.judge("P85 every version is an event", v in got, e)


def judge(raw):
    r = Record(raw)
    for c in CHECKS: c(r)
    return r


def story(r, s):
    print(r.stories[s])
    lines = [(e["t0"], r.line(e)) for e in r.events if e.get("story") == s and e["op"] not in ("get", "ls", "log", "search", "inbox", "comments", "shares", "aside", "follow", "public", "mark") and maybe(e) or e["op"] in ("grant", "revoke")]
    first, last = (f(t for t, l in lines if l.startswith(f"s{s} ")) for f in (min, max))
    lines += [(f["t0"], f"   FAULT {f['t0']:.1f}-{f['t1']:.1f} {f['kind']} {f['p'] or f['side']}") for f in r.faults if f["t1"] > first and f["t0"] < last + 3]
    print("\n".join(l for _, l in sorted(lines)))
    def show(d, p):
        print("==", p, d.get("scope"), d["path"], d["resource"][:6], {k: v for k, v in d.items() if k in ("deleted", "moved", "set_aside", "only_set_aside")})
        for v in reversed(r.final("log", d["resource"], p) or []):
            if v["resource"] != d["resource"]: continue
            now, before = tokens(r.text.get(v["version"])), tokens(r.text.get((v["parents"] or [0])[0]))
            at = datetime.datetime.fromisoformat(re.sub(r"(\.\d{6})\d+", r"\1", v["time"])).timestamp() - r.start if v.get("time") else 0
            print(f"  {at:.2f}", v["version"][:6], "<", *[x[:6] for x in v["parents"]], r.name.get(v["device"]), v.get("action", ""), *[k for k in v if v[k] is True], *(["+", *sorted(now - before), "-", *sorted(before - now)] if now and before else [len(now)]))
    for d in r.story_docs[s]: show(d, "o")
    for group, e in r.groups.items():
        for d in r.final("ls", group, e["guest"]) or [] if e["story"] == s else []: show(d, e["guest"])


if __name__ == "__main__":
    sys.setrecursionlimit(10000); sys.dont_write_bytecode = True; args = sys.argv[1:]
    if not args: sys.exit(__doc__)
    if args[0] == "--story": sys.exit(story(Record(json.load(open(args[2]))), int(args[1])))
    if args[0] == "--forge":
        import forge; sys.exit(forge.main(args[1:]))
    cases, failed, requests, faults = (collections.Counter() for _ in range(4))
    for path in args:
        r = judge(json.load(open(path))); by = collections.defaultdict(list)
        print(f"--- seed {r.seed} {r.on}: {len(r.events)} requests, {len(r.faults)} faults, settled after {r.settled and round(r.settled - r.healed)} s", *r.broken[:1])
        for what, text in r.found: by[what].append(text)
        for what, findings in by.items():
            first = {"".join(t.split()[:3 if t.startswith("s ") else 1:2]): t for t in reversed(findings)}
            print(f"* {what}: {len(findings)} of {r.cases[what]}", list(first)[:12]); print("".join(f"     {t[:1100]}\n" for t in list(first.values())[:2]), end="")
        cases += r.cases; failed.update(w for w, _ in r.found); requests.update(e["op"] for e in r.events); faults.update(f["kind"] for f in r.faults)
    if len(args) > 1:
        for what in cases: print(f"TOTAL {failed[what]:5} of {cases[what]:8}  {what}")
        print("TOTAL requests", sum(requests.values()), dict(requests)); print("TOTAL faults", sum(faults.values()), dict(faults))
    sys.exit(bool(failed))
