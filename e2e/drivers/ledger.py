"""What neighbour_check.py, provider_check.py, damage_check.py and phone_check.py share: the clients, the record and the ending.

Each document has one author, who names the version that she edits. So its versions have one order, and nothing is merged.
The clients only record. verdicts.py judges the record.
"""
import json, os, random, shutil, signal, sys, threading, time, traceback

import promise_check as base
import verdicts

MARK = "quillwort"  # in every text, and so in no home unless something is kept unencrypted


def word(w):
    return f"{MARK}{w['id']}z"


def wording(w):
    rng = random.Random(w["id"])
    filler = " ".join(f"w{rng.randrange(9999)}" for _ in range(w["size"] // 6)).encode() if w["text"] else rng.randbytes(w["size"])
    return f"{w['id']}\n{word(w)}\n".encode() + filler


class Ledger(base.Run):
    def __init__(self, seed, net, hosts, people):
        self.hosts, self.people = [f"h{i}" for i in range(hosts)], people
        base.NAMES[:] = self.hosts + people
        super().__init__(seed, net)
        self.seconds, self.owners, self.granted, self.gone, self.drafts, self.splitting = 80, {}, {}, set(), [], threading.Lock()

    def fact(self, op, name, **more):
        """Records what the driver did or saw by itself."""
        self.events.append(dict(op=op, p=name, t0=self.now(), t1=self.now(), code=1) | more)

    def claim(self, promise, holds, seen):
        self.fact("claim", None, promise=promise, holds=bool(holds), seen=str(seen)[:400])

    def within(self, seconds, check):
        end = self.now() + seconds
        while not (answer := check()) and self.now() < end:
            time.sleep(0.3)
        return answer

    def ask(self, name, url, **query):
        e, out = self.call(self.peers[name], "audit", "GET", url, query=query)
        return out if e["code"] == 200 else {}

    def network(self, settings=lambda name: []):
        for name in self.hosts + self.people:
            p = self.new(name)
            p.json("init", "--name", name, *(["--community"] if name in self.hosts else ["--follow-strangers", "--recovery-file", f"{self.net.TMP}/{name}.code"]))
            self.start(p)
            if name in self.hosts[1:]:
                self.must(self.peers["h0"], "POST", "network/admit", {"card": p.card})
            if settings(name):
                p.json("settings", *settings(name))
        self.net.until(lambda: all((s := self.ask(n, "status"))["attached"] and s["directory"] >= len(self.hosts) for n in self.peers), "attach", 90)

    def scope(self, owner, s, **more):
        p, self.owners[s], self.granted[s] = self.peers[owner], owner, [owner]
        self.ids[s] = self.must(p, "POST", "groups", {"scope": s})["scope"] if "/" in s else self.must(p, "POST", "spaces", dict(more, name=s))["space"]

    def admit(self, s, level, *names):
        for name in names:
            self.granted[s].append(name)
            granted = self.must(self.peers[self.owners[s]], "POST", "grants", dict(who=self.peers[name].card, scope=self.ids[s], level=level))
            self.must(self.peers[name], "POST", "join", {"link": granted["link"]})

    def hosting(self, s):
        name = {self.peers[h].device: h for h in self.hosts}
        return [name[h["device"]] for h in self.ask(self.owners[s], "hosts", space=self.ids[s[0]]) if not h.get("joining")]

    def members(self, s):
        out = {e["to"] for e in list(self.events) if e["op"] == "cut" and e["scope"] == s[0]}
        return [n for n in self.granted[s] if n not in out | self.gone]

    # ---- clients

    def write(self, name, s, size, over=None, wait="replicated", timeout="2s"):
        with self.lock:
            w = dict(id=len(self.writes), p=name, scope=s, size=size, text=size < 5000, path=over["path"] if over else f"d{len(self.writes)}.txt", t0=self.now())
            self.writes.append(w)
        where = dict(base=over["version"]) if over else dict(create="true")
        e, out = self.call(self.peers[name], "put", "PUT", "content", wording(w), dict(where, scope=self.ids[s], path=w["path"], wait=wait, timeout=timeout), w=w["id"])
        w.update({k: out.get(k) for k in ("version", "resource", "blobs", "state")} if e["code"] in (200, 202) else {}, t1=e["t1"], code=e["code"])
        return w

    def writer(self, name, scopes, rate=2):
        rng, mine = self.rng("writer", name), []
        while not self.stop.wait(rng.expovariate(rate)):
            over = mine.pop(-min(len(mine), int(rng.paretovariate(1)))) if mine and rng.random() < 0.5 else None
            size = rng.randrange(50_000, 200_000) if rng.random() < 0.04 else rng.randrange(3000)
            w = self.write(name, over["scope"] if over else rng.choice(scopes), size, over, rng.choice(["saved", "replicated", "replicated"]))
            mine += [w] * ("version" in w)

    def read(self, name, w, by_version=False, op="get"):
        which = dict(resource=w["resource"], version=w["version"]) if by_version else dict(path=w["path"])
        e, out = self.call(self.peers[name], op, "GET", "content", query=dict(which, scope=self.ids[w["scope"]]), scope=w["scope"], w=w["id"], by_version=by_version)
        if e["code"] == 200:
            first = out.split(b"\n")[0]
            e["got"] = int(first) if first.isdigit() and int(first) < len(self.writes) and out == wording(self.writes[int(first)]) else None
        return e

    def list(self, name, s):
        e, out = self.call(self.peers[name], "ls", "GET", "documents", query=dict(scope=self.ids[s]), scope=s)
        if e["code"] == 200:
            e.update(listed={d["path"]: d["version"][:12] for d in out}, damaged=[d["resource"] for d in out if d.get("damaged")])

    def search(self, name, w):
        e, out = self.call(self.peers[name], "search", "POST", "search", dict(query=word(w), scope=self.ids[w["scope"]]), scope=w["scope"], w=w["id"])
        if e["code"] == 200:
            gaps = [k for k in ("unread", "left_out") if out.get(k)] + ["old"] * (not (out.get("freshness") or {"current": True})["current"])
            e.update(hits=[h["path"] for h in out["hits"]], gaps=gaps + ["light"] * (name.startswith(("lt", "ph")) and bool(out["skipped"])))

    def reader(self, name, rate=3):
        rng = self.rng("reader", name)
        while not self.stop.wait(rng.expovariate(rate)):
            pool = [w for w in self.writes[-rng.choice([30, 200, 10_000]):] if "version" in w]
            pool = [w for w in pool if name in self.granted[w["scope"]]] if rng.random() < 0.9 else pool
            if pool:
                w = rng.choice(pool)
                rng.choice([lambda: self.read(name, w), lambda: self.read(name, w, True), lambda: self.list(name, w["scope"]), lambda: self.search(name, w)])()

    def erase(self, w):
        by = self.peers[self.owners[w["scope"]]]
        e, out = self.call(by, "erase", "POST", "erase", dict(doc=dict(scope=self.ids[w["scope"]], resource=w["resource"]), timeout="5s"), path=w["path"])
        e["confirmed"] = e["code"] == 200 and out["confirmed"]
        return e["confirmed"]

    def eraser(self, s):
        while not self.stop.wait(2):
            w = self.write(self.owners[s], s, 500)
            if "version" in w and not self.stop.wait(4):
                self.erase(w)

    def commenter(self, name, s):
        """She tries to edit a draft and to accept her own suggestion. The owner then accepts it, erases the draft, or leaves it in the inbox."""
        rng, owner, me = self.rng("commenter"), self.peers[self.owners[s]], self.peers[name]
        while not self.stop.wait(1):
            doc = dict(scope=self.ids[s], path=f"draft {self.now()}.md")
            e, draft = self.call(owner, "draft", "PUT", "content", b"It rose three times.", dict(doc, timeout="3s"))
            if e["code"] != 200 or not self.within(5, lambda: self.ask(name, "content", **doc)):
                continue
            edit, _ = self.call(me, "draft", "PUT", "content", b"It fell.", dict(doc, wait="local"))
            self.claim("P67 a commenter changes no text", edit["code"] not in (200, 202), edit)
            e, said = self.call(me, "suggest", "POST", "comments", dict(doc=doc, passage=dict(quote="three"), replacement="four", text="Check.", timeout="3s"))
            if e["code"] != 200:
                continue
            accept, fate = dict(doc=doc, thread=said["thread"], accept=True, timeout="3s"), rng.choice(["accepted", "erased", "left"])
            own, _ = self.call(me, "decide", "POST", "comments/decide", accept)
            self.claim("P146 a commenter accepts no suggestion", own["code"] not in (200, 202), own)
            time.sleep(1)
            if fate == "left" or (self.erase(dict(draft, scope=s, path=doc["path"])) if fate == "erased" else self.call(owner, "decide", "POST", "comments/decide", accept)[0]["code"] == 200):
                self.drafts.append((owner.name, name, doc, said["thread"], fate))

    def judge_drafts(self):
        for owner, name, doc, thread, fate in self.drafts:
            entries = {n: [x for x in self.ask(n, "inbox", limit=1000)["entries"] if x.get("thread") == thread or x.get("path") == doc["path"]] for n in (owner, name)}
            if fate == "erased":
                self.claim("P147 an erasure empties the inbox", not any(entries.values()), entries)
                continue
            for n in owner, name:
                text, threads = self.ask(n, "content", **doc), [t["comment"] for t in self.ask(n, "comments", **doc).get("threads", [])]
                self.claim("P146 a saved suggestion stays, and is in the text only if a writer accepted it",
                           threads == [thread] and text == b"It rose %s times." % (b"four" if fate == "accepted" else b"three"), (n, fate, text, threads, doc))
            if fate == "left":
                self.claim("P147 a suggestion reaches the writer's inbox", entries[owner], doc)

    def remove(self, name, s):
        """Removes someone for good, and notes when that is confirmed and when each peer has heard."""
        owner, person = self.owners[s], self.peers[name].person
        with self.peers[owner].busy:
            e, _ = self.call(self.peers[owner], "cut", "POST", "revoke", dict(who=person, scope=self.ids[s]), to=name, scope=s)
        assert e["code"] in (200, 202), e
        def hears(n):
            while self.ask(n, "can", who=person, level="read", target=self.ids[s]).get("allowed") is not False:
                if self.over.wait(0.3):
                    return
            self.fact("heard", n, to=name, scope=s)
        for n in self.members(s) + self.hosting(s):
            base.spawn(hears, n)
        return e

    def disturb(self, rng, name, kinds=("kill", "stop", "partition")):
        f = dict(kind=rng.choice(kinds), p=name, at=0, length=rng.uniform(0.5, 14), side=[name], how=rng.choice(["drop", "reset"]))
        with self.splitting if f["kind"] == "partition" else threading.Lock():
            self.fault(f)

    def mayhem(self, names, **more):
        rng = self.rng("faults", names)
        while not self.stop.wait(rng.uniform(1, 6)):
            self.disturb(rng, rng.choice(names), **more)

    # ---- the ending

    def holdings(self):
        """How many blobs each peer has too many or too few, by the writes' own answers."""
        erased = {e["path"] for e in self.events if e["op"] == "erase" and e["code"] in (200, 202)}
        doubtful = {e["path"] for e in self.events if e["op"] == "erase"} - erased
        holders, out = {s: self.members(s) + self.hosting(s) for s in self.ids}, {}
        for name in set(self.hosts + self.people) - self.gone:
            held, may, must, known = set(self.ask(name, "blobs")), set(), set(), set()
            for w in self.writes:
                blobs = set(w.get("blobs") or [])
                known |= blobs
                if name in holders[w["scope"]] and w["path"] not in erased:
                    may |= blobs
                    must |= blobs if verdicts.safe(w) and w["path"] not in doubtful and name != "lt" else set()
            out[name] = dict(extra=len(held & known - may), lacks=len(must - held))
        return out

    def finish(self):
        self.stop.set()
        for t in self.threads:
            t.join()
        healed, held = self.now(), self.holdings()
        while any(x["extra"] or x["lacks"] for x in held.values()) and self.now() < healed + base.HEAL - 1:
            time.sleep(1)
            held = self.holdings()
        self.fact("settled", None, took=round(self.now() - healed))
        for name, x in held.items():
            self.fact("holdings", name, **x, said=[(s["state"], s.get("reason"), s.get("problems")) for s in self.ask(name, "status").get("spaces", [])])
            self.claim("no peer exits by itself", self.peers[name].child.poll() is None and not any(f["kind"] == "died" and f["p"] == name for f in self.faults), name)
        for name in {n for s in self.ids for n in self.members(s)}:
            self.go(self.read_back, name)
        for t in self.threads:
            t.join()
        self.judge_drafts()
        for name, found in self.on_disks([dict(id=1, needle=MARK.encode().hex())]).items():
            if not os.path.isdir(self.peers[name].home + "/unsaved") and (name in self.hosts or any(name in self.members(s) for s in self.ids)):
                self.claim("P68 P113 no home has a word of a text unencrypted", not found, name)

    def read_back(self, name):
        """An owner reads every saved write, and each other member a sample."""
        rng = self.rng("read back", name)
        for s in [s for s in self.ids if name in self.members(s)]:
            saved = [w for w in self.writes if w["scope"] == s and verdicts.safe(w)]
            sample = rng.sample(saved, min(len(saved), 25))
            for w in saved if name == self.owners[s] else sample:
                self.read(name, w, True, "read back")
            for w in sample:
                self.search(name, w)
            self.list(name, s)


def main(kind):
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        print(sys.modules["__main__"].__doc__)
        sys.exit(2)
    if not os.environ.get("PROMISE_INSIDE"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, PROMISE_INSIDE="1"))
    import net
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run, keep = kind(int(sys.argv[1]), net), os.environ.get("PROMISE_KEEP")
    try:
        run.play()
    except (Exception, SystemExit):
        run.broken.append(traceback.format_exc())
    finally:
        run.close()
    record = dict(seed=run.seed, events=list(run.events), faults=run.faults, writes=run.writes, granted=run.granted, broken=run.broken)
    if keep:
        shutil.copytree(net.TMP, f"{keep}/{run.seed}.logs", ignore=lambda _, names: [n for n in names if not n.endswith(".log")], dirs_exist_ok=True)
        with open(f"{keep}/{run.seed}.json", "w") as f:
            json.dump(record, f)
    sys.exit(verdicts.report(record))
