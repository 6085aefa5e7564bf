#!/usr/bin/env python3
"""churn_check.py SEED: Harborline's core under load while hosts are replaced, writers removed and owners away.

Run as root, with HARBORLINE=BINARY (or in the project's checkout). It needs what promise_check.py needs, and about three minutes.
The space has chosen hosts and a repair policy. Seeds that are 7 modulo 8 have 21 community peers, so five hosts. The others have 9, so three.
Writers put, delete, rename, move, restore, comment, erase and review. Three people edit the same files in synced folders.
An admin goes on cutting and erasing after her removal. Seeds that are 1 modulo 4 begin with 10,000 old versions, for the archive.
Hosts are drained, destroyed, wiped and restored. Peers are killed, paused, cut off and given a full disk.
It judges B4, P21-P23, P25, P29, P33, P35, P41, P46, P51, P55, P60, P61 and P69. promise_check.py has the rules of access, leaks and the lease.
At the end every permitted device must give the same ls, ls --deleted, get, log, comments and set-aside list: as it is,
after a restart, and on a newly linked device. Exits 1 on a violation (2 if the run itself broke), and prints its finding last.

  PROMISE_KEEP=DIR   keep the record (cSEED.json) and the logs
  CHURN_HOLD=SECS    after a disagreement keep the peers running that long, or until the file TMP/go exists, to look at them
  CHURN_LIGHT=a,b    which of lt, r, ad and w2 are light devices (lt by default)
  CHURN_WITHOUT=a,b  leave out kinds of request or fault, such as erase,folders,rogue,turnover,away,wipe,restore,full,destroy,partition
"""
import collections, json, os, random, re, shutil, signal, subprocess, sys, threading, time, traceback

sys.dont_write_bytecode = True
import promise_check as base
from promise_check import content, spawn

HEAL, WELL = 60, 10
STEADY = {"o": 4, "ad": 4, "w1": 3, "w2": 3, "lt": 3, "r": 2}  # their level on every scope, for the whole run
# c1 invites c2; cf has a synced folder; ra is an admin who goes on after her removal, and v her victim; n is let in just after deletions
CHURN, LATE = ["c1", "c2", "c3", "cf", "ra", "v"], "n"
PEOPLE, FOLDERS = [*STEADY, *CHURN, LATE], ["w1", "w2", "cf"]
DOCS, FOLDER = ["A", "A/g"], "A/f"
SCOPES = DOCS + [FOLDER]
LIGHTS = os.environ.get("CHURN_LIGHT", "lt").split(",")
WITHOUT = set(os.environ.get("CHURN_WITHOUT", "").split(","))


def wording(w):
    """Edits that follow each other share most of their chunks, so that an erasure has something to salvage."""
    return content(w["id"], w["size"]) + (random.Random(w["body"]).randbytes(90_000) if w["body"] else b"")


class Churn(base.Run):
    def __init__(self, seed, net):
        self.hosts = [f"h{i}" for i in range(21 if seed % 8 == 7 else 9)]
        self.spare = [f"h{len(self.hosts) + i}" for i in range(5)]
        base.NAMES[:] = self.hosts + self.spare + PEOPLE + ["fresh"]
        super().__init__(seed, net)
        self.seconds, self.gone, self.docs, self.found, self.cases = 100, set(), [], collections.defaultdict(list), collections.Counter()
        self.touched, self.erasures, self.cuts, self.words, self.away, self.comments = set(), [], [], [], threading.Lock(), []

    def flag(self, kind, text, limit=False):
        """A limit is something that no promise rules out. Only the others fail the run."""
        self.found[limit, kind].append(text)

    def start(self, p):
        first = next(self.peers[h] for h in self.hosts if h not in self.gone and self.peers[h].child.poll() is None) if p.life == 0 and p.name != "h0" else None
        flags = (["--peer", first.card] if first else []) + ["--replace-after", "6s"] * (p.name[0] == "h")
        for _ in range(60):
            p.life += 1
            with open(f"{self.net.TMP}/{p.name}.log", "a") as log:
                print(f"--- started at {self.now()}", file=log, flush=True)
                p.child = subprocess.Popen([*self.wires.enter(p.name), self.binary, "--home", p.home, "serve", "--listen", self.wires.address(p.name), *flags],
                                           stdout=log, stderr=log, env=dict(os.environ, GOMAXPROCS="2"))
            p.pid, self.peers[p.name] = p.child.pid, p
            while p.child.poll() is None:
                e, out = self.call(p, "start", "GET", "identity")
                if e["code"] == 200:
                    p.person, p.device, p.card = out["person"], out["device"], out["card"]
                    if first and p.name[0] == "h":
                        self.call(first, "admit", "POST", "network/admit", {"card": p.card})
                    return
                time.sleep(0.02)
            self.faults.append(dict(kind="no start", p=p.name, t0=self.now(), t1=self.now()))
            time.sleep(1)
        raise RuntimeError(f"{p.name} does not start")

    def make(self, name):
        p = self.new(name, "full" not in WITHOUT)
        p.disk = threading.Lock()
        p.json("init", "--name", name, *(["--community"] if name[0] == "h" else ["--follow-strangers", "--recovery-file", f"{self.net.TMP}/{name}.code"]))
        self.start(p)
        return p

    def setup(self):
        P = self.peers
        for name in self.hosts + PEOPLE:
            self.make(name)
        for name in LIGHTS:
            P[name].json("settings", "--budget", "2MB")
        self.net.until(lambda: all((s := self.must(p, "GET", "status"))["attached"] and s["directory"] >= len(self.hosts) for p in P.values()), "attach", 60)
        for s in SCOPES:
            self.ids[s] = self.must(P["o"], "POST", "groups", {"scope": s})["scope"] if "/" in s else self.must(P["o"], "POST", "spaces", {"name": s})["space"]
        for name, s, level in [(n, s, base.LEVELS[l]) for n, l in STEADY.items() if n != "o" for s in (SCOPES if l < 4 else ["A"])] + [(n, "A", "write") for n in ("c1", "c3", "cf", "v")] + [("cf", FOLDER, "write")]:
            self.must(P[name], "POST", "join", {"link": self.must(P["o"], "POST", "grants", {"who": P[name].card, "scope": self.ids[s], "level": level})["link"]})
        for s in DOCS:
            for i in range(3):
                assert self.write(P["o"], s, dict(path=f"hot{i}"), 100, "replicated", "20s")["code"] == 200
        self.hot = list(self.docs)
        for n in STEADY:
            self.net.until(lambda: self.call(P[n], "setup", "GET", "content", query=dict(scope=self.ids["A/g"], path="hot2"))[0]["code"] == 200, "first read", 30)
        if self.seed % 4 == 1:  # enough history for the archive, much of it by people who will be removed
            def fill(n, rng):
                for i in range(3500):
                    self.call(P[n], "setup", "PUT", "content", b"old %d" % i, dict(scope=self.ids["A"], resource=self.hot[i // 50 % 3]["resource"], wait="local" if i % 100 else "saved"))
                for d in self.hot[:3]:
                    self.write(P[n], "A", dict(resource=d["resource"]), 100, "replicated", "60s")
            for n in "c1", "c3", "w1":
                self.net.until(lambda: self.call(P[n], "setup", "GET", "content", query=dict(scope=self.ids["A"], path="hot2"))[0]["code"] == 200, "first read", 30)
            for t in [spawn(fill, n, self.rng("fill", n)) for n in ("c1", "c3", "w1")]:
                t.join()
        if "folders" not in WITHOUT:
            for n in FOLDERS:
                self.must(P[n], "POST", "folders", {"dir": f"{self.net.TMP}/folder-{n}", "scope": self.ids[FOLDER]})
            for i in range(3):
                self.must(P["o"], "PUT", "content", "".join(f"Head of {n}.\n\n" for n in FOLDERS).encode(), dict(scope=self.ids[FOLDER], path=f"t{i}.md"))

    # ---- clients

    def written(self, e, out, **more):
        w = more.pop("into", {})
        w.update(more, **{k: e[k] for k in ("p", "t0", "t1", "gen", "code", "op")})
        if e["code"] in (200, 202):
            w.update(resource=out["resource"], blobs=out.get("blobs") or [], state=out["state"], version=out["version"])
            if w["state"] in ("saved", "replicated"):
                self.saved.append(w)
        return w

    def write(self, p, s, where, size, wait, timeout="2s"):
        with self.lock:
            resource = (where or {}).get("resource", "f")
            w = dict(id=len(self.writes), scope=s, size=size, body=resource[0] < "8" and f"{resource} {self.now() // 10}")
            self.writes.append(w)
        where = where or dict(path=f"c/{w['id']}")
        e, out = self.call(p, "put", "PUT", "content", wording(w), dict(where, scope=self.ids[s], wait=wait, timeout=timeout), w=w["id"], scope=s, where=where)
        self.written(e, out, where=where, into=w)
        if "resource" in w and "path" in where:
            self.docs.append(w)
        return e

    def writer(self, name):
        rng, p, steady = self.rng("writer", name), self.peers[name], name in STEADY
        while not self.stop.wait(rng.expovariate(2 if steady else 5)):
            op = rng.choice(["new"] * 5 + ["hot"] * 4 + ["edit"] * 5 + ["delete", "rename", "move", "restore-version", "comment", "erase", "review"] + ["erase"] * 2 * (STEADY.get(name) == 4))
            s, wait = rng.choice(DOCS) if steady else "A", rng.choice(["saved"] * 6 + ["replicated"] * 3 + ["local"])
            size = rng.randrange(100_000, 500_000) if rng.random() < (0.1 if name == "lt" else 0.02) else rng.randrange(3000)
            d = rng.choice([x for x in self.docs[-rng.choice([15, 60]):] if x["scope"] == s and x not in self.hot] or [None])
            if op in WITHOUT:
                continue
            if op == "new" or not d:
                self.write(p, s, None, size, wait)
                continue
            if op == "hot":
                d = rng.choice([x for x in self.hot if x["scope"] == s])
            q = dict(scope=self.ids[s], resource=d["resource"])
            more = dict(q, wait=wait, timeout="2s")
            if op in ("hot", "edit"):
                self.write(p, s, dict(resource=d["resource"]), size, wait)
            elif op == "comment":
                e, out = self.call(p, op, "POST", "comments", dict(doc=q, text=f"note {rng.random()}", timeout="2s"), resource=d["resource"], scope=s)
                if e["code"] == 200:
                    self.comments.append(dict(e, comment=out["comment"]))
            elif op == "review":
                e, out = self.call(p, "set-aside", "GET", "set-aside", query=dict(scope=self.ids[s]))
                if steady and e["code"] == 200 and out and rng.random() < 0.4:
                    v = rng.choice(out)
                    self.touched.add(v["resource"])
                    self.written(*self.call(p, "review", "POST", "set-aside/" + rng.choice(["accept", "decline"]), query=dict(more, resource=v["resource"], version=v["version"]), resource=v["resource"]), scope=s)
            elif op in ("erase", "restore-version"):
                if rng.random() < 0.5:
                    q["resource"] = more["resource"] = rng.choice([x for x in self.hot if x["scope"] == s])["resource"]
                e, log = self.call(p, "log", "GET", "history", query=q)
                log = [v for v in log if v["resource"] == q["resource"]] if e["code"] == 200 else []
                if not log:
                    continue
                v = rng.choice(log[:rng.choice([1, 3, 8])])["version"]
                self.touched.add(q["resource"])
                if op == "restore-version":
                    self.written(*self.call(p, op, "POST", "restore", query=dict(more, version=v, confirmed="true"), resource=q["resource"]), scope=s)
                    continue
                whole = rng.random() < 0.4 and q["resource"] == d["resource"]
                order = dict(scope=s, resource=q["resource"], version=None if whole else v, code=0, p=name, seen=[x["version"] for x in log])
                self.erasures.append(order)
                e, out = self.call(p, op, "POST", "erase", dict(doc=q, timeout="2s", **({} if whole else dict(version=v))), resource=q["resource"], target=order["version"])
                order.update({k: e[k] for k in ("t0", "t1", "code", "gen")}, confirmed=e["code"] == 200 and out["confirmed"])
            else:
                self.touched.add(d["resource"])
                to = s if op != "move" or not steady else DOCS[s == "A"]
                e, out = (self.call(p, op, "DELETE", "document", query=more, resource=d["resource"]) if op == "delete" else
                          self.call(p, op, "POST", "move", query=dict(more, to_scope=self.ids[to], to_path=f"m/{rng.randrange(10**9)}", confirmed="true"), resource=d["resource"]))
                w = self.written(e, out, scope=to, source=d["resource"])
                if to != s:
                    self.moves.append(w)
                    if "resource" in w:
                        self.docs.append(w)

    def reader(self, name):
        """An answer that is given as current has every write that was on all the hosts 10 s before (P35), with the right bytes."""
        rng, p = self.rng("reader", name), self.peers[name]
        while not self.stop.wait(rng.expovariate(2)):
            s, t = rng.choice(DOCS if name in STEADY else ["A"]), self.now()
            old = [w for w in list(self.docs) if w["scope"] == s and w["state"] == "replicated" and w["t1"] < t - WELL and w["p"] in STEADY and w["op"] == "put"]
            if rng.random() < 0.3:
                e, out = self.call(p, "ls", "GET", "documents", query=dict(scope=self.ids[s]), scope=s)
                listed = {d["resource"] for d in out} if e["code"] == 200 else None
            elif (pool := [w for w in self.writes[-rng.choice([50, 1000]):] if w["scope"] == s and "version" in w]):
                w = rng.choice(pool)
                by = rng.choice([{}, dict(version=w["version"])])
                e, out = self.call(p, "get", "GET", "content", query=dict(by, scope=self.ids[s], resource=w["resource"]), scope=s, w=w["id"])
                old, listed = [x for x in old if x is w], set() if e["code"] == 404 else None
                if e["code"] == 200:
                    self.cases["bytes checked"] += 1
                    if out.startswith(b"old "):
                        continue
                    first = out.split(b"\n")[0]
                    x = self.writes[int(first)] if first.isdigit() and int(first) < len(self.writes) else None
                    if not x or out != wording(x) or by and x is not w:
                        self.flag("other bytes than were written", f"{name} at {t} for write {w['id']}")
                    e["got"] = x and x["id"]
                    for o in list(self.erasures):
                        if o.get("confirmed") and o["t1"] < t - WELL and "as_of" not in e and not by and o["resource"] == w["resource"] and e.get("version") in ([o["version"]] if o["version"] else o["seen"]):
                            self.flag("P51 an erased version is given as current 10 s after the confirmation", f"{name} at {t}: {o}")
            else:
                continue
            if listed is not None and name in STEADY:
                self.cases["answers checked for shortness"] += 1
                if (short := [w for w in old if w["resource"] not in listed and w["resource"] not in self.touched and w["t1"] < e.get("as_of", 1e9) - WELL]):
                    self.flag("P35 an answer lacks what all hosts had 10 s before", f"{name} {e['op']} at {t}: {e.get('msg', '')} lacks {len(short)}, such as write {short[0]['id']} of {short[0]['t1']}; as of {e.get('as_of')}")

    def typist(self, name):
        """Each adds sentences under their own heading in shared files, so that everything merges (P69)."""
        rng, n = self.rng("typist", name), 0
        while not self.stop.wait(rng.expovariate(0.8)):
            path, n = f"{self.net.TMP}/folder-{name}/t{rng.randrange(3)}.md", n + 1
            try:
                with open(path, "r+") as f:
                    text, word = f.read(), f"word{name}x{n}y"
                    if f"Head of {name}.\n" in text:
                        f.seek(0)
                        f.write(text.replace(f"Head of {name}.\n", f"Head of {name}.\nSaid {word}.\n"))
                        f.flush()
                        if os.fstat(f.fileno()).st_ino == os.stat(path).st_ino:
                            self.words.append(dict(p=name, word=word, t=self.now(), gen=self.peers[name].gen))
            except OSError:
                pass

    def give(self, by, name, s, level, **more):
        e, out = self.call(self.peers[by], "grant", "POST", "grants", dict(more, who=self.peers[name].card, scope=self.ids[s], level=level, timeout="2s"), scope=s, to=name, level=level)
        if e["code"] in (200, 202):
            spawn(self.call, self.peers[name], "join", "POST", "join", {"link": out["link"]})
        return e

    def cut(self, by, name, record=True, **more):
        e, out = self.call(self.peers[by], "revoke", "POST", "revoke", dict(more, who=self.peers[name].person, scope=self.ids["A"], timeout="3s"), to=name)
        e["confirmed"] = e["code"] == 200 and bool((out.get("confirmation") or {}).get("confirmed"))
        self.cuts += [e] * record
        return e

    def remover(self, name):
        rng = self.rng("remover", name)
        while not self.stop.wait(rng.uniform(6, 25)):
            by = rng.choice(["o", "o", "ad"])
            if name == "c1":
                self.give(by, "c1", "A", "write", can_share=True)
                self.stop.wait(1.5)
                self.give("c1", "c2", "A", "write")
                self.stop.wait(rng.uniform(2, 6))
                if rng.random() < 0.4:
                    self.cut("c1", "c2")
                    self.give(by, "c1", "A", "read", can_share=True, lower=True)
                    self.stop.wait(2)
            leave = rng.random() < 0.4 and "away" not in WITHOUT
            if self.cut(by, name, no_wait=leave and rng.random() < 0.5)["code"] in (200, 202) and leave:
                self.go(self.absence, by, rng.random())
            if self.stop.wait(rng.uniform(3, 20)):
                return
            for s in ["A"] + [FOLDER] * (name == "cf"):
                self.give(rng.choice(["o", "ad"]), name, s, "write")

    def rogue(self):
        """An admin is cut off and removed. Once that is confirmed she removes v and erases documents, which must come to nothing (P23)."""
        rng, P = self.rng("rogue"), self.peers
        while "rogue" not in WITHOUT and not self.stop.wait(rng.uniform(3, 12)):
            self.give("o", "ra", "A", "admin")
            self.stop.wait(rng.uniform(3, 6))
            with self.splitting:
                hosts = self.hosting()
                side = ["ra"] + [n for n in ["v", "w2", "lt", "r", "c3"] if rng.random() < 0.5] + rng.sample(hosts, len(hosts) // 2 * (rng.random() < 0.6))
                f = self.note("partition", None, side=side)
                self.wires.split(side, rng.choice(["drop", "reset"]))
                for _ in range(4):
                    if self.stop.is_set() or self.cut("o", "ra")["confirmed"]:
                        break
                if not self.stop.is_set() and [c for c in self.cuts if c["to"] == "ra"][-1]["confirmed"]:
                    self.cases["late cuts"] += self.cut("ra", "v", no_wait=True, record=False)["code"] in (200, 202)
                    for d in rng.sample(self.docs[-40:], 3):
                        self.touched.add(d["resource"])
                        e, out = self.call(P["ra"], "late erase", "POST", "erase", dict(doc=dict(scope=self.ids[d["scope"]], resource=d["resource"]), no_wait=True), resource=d["resource"])
                        self.cases["late erasures"] += e["code"] in (200, 202)
                    self.stop.wait(rng.uniform(1, 8))
                self.wires.split([])
                f["t1"] = self.now()
            self.stop.wait(WELL)

    def newcomer(self):
        """A grant never opens what was deleted before it (P60). Here the granter has itself deleted it, or read the deletion."""
        rng, P = self.rng("newcomer"), self.peers
        while not self.stop.wait(rng.uniform(5, 15)):
            by = rng.choice(["o", "ad"])
            author = rng.choice([by, "w1"])
            e = self.write(P[author], "A/g", dict(path=f"secret{rng.random()}"), 500, "saved")
            w = self.writes[e["w"]]
            if e["code"] != 200:
                continue
            self.docs.remove(w)
            self.touched.add(w["resource"])
            q = dict(scope=self.ids["A/g"], resource=w["resource"])
            if self.call(P[author], "delete", "DELETE", "document", query=dict(q, timeout="2s"))[0]["code"] != 200:
                continue
            time.sleep(rng.random() * 0.3)
            e, d = self.call(P[by], "ls", "GET", "documents", query=dict(scope=q["scope"], deleted="true", prefix="secret"))
            if e["code"] != 200 or not any(x["resource"] == w["resource"] and x.get("deleted") for x in d):
                continue
            self.give(by, LATE, "A/g", "read")
            granted = self.now()
            for _ in range(6):
                self.stop.wait(1)
                self.cases["reads by a newcomer of what was deleted before"] += 1
                if self.call(P[LATE], "get", "GET", "content", query=dict(q, version=w["version"]))[0]["code"] == 200:
                    self.flag("P60 a newcomer reads what was deleted before the grant", f"write {w['id']} at {self.now()}")
            while not self.cut(by, LATE)["confirmed"]:
                if self.stop.wait(2):
                    return
                e, out = self.call(P["w1"], "can", "GET", "can", query=dict(who=P[LATE].person, level="read", target=q["scope"]))
                if e["code"] == 200 and not out["allowed"] and "as_of" not in e and self.now() > granted + 2 * WELL:
                    break
            self.stop.wait(WELL)

    # ---- faults

    def hosting(self):
        """The hosts, as most of the members who answer see them."""
        name, seen = {getattr(p, "device", 0): n for n, p in list(self.peers.items())}, collections.Counter()
        for n in STEADY:
            if not self.peers[n].busy.locked():
                e, out = self.call(self.peers[n], "hosts", "GET", "hosts", query=dict(space=self.ids["A"]))
                if e["code"] == 200:
                    seen[tuple(sorted(name[h["device"]] for h in out))] += 1
        return list(seen.most_common(1)[0][0]) if seen else []

    def note(self, kind, p, **more):
        self.faults.append(f := dict(more, kind=kind, p=p, t0=self.now(), t1=1e9))
        return f

    def absence(self, name, chance):
        """The remover closes the laptop, and stays away until every host has been replaced."""
        p = self.peers[name]
        if not self.away.acquire(blocking=False):
            return
        with p.busy:
            f = self.note("away", name, how="stop" if chance < 0.4 else "kill")
            p.signal(signal.SIGSTOP) if chance < 0.4 else self.kill(p)
            old, until = set(self.hosting()), self.now() + 55
            while old & set(self.hosting()) and self.now() < until and not self.stop.wait(1):
                pass
            p.signal(signal.SIGCONT) if chance < 0.4 else self.start(p)
            f["t1"] = self.now()
        self.away.release()

    def recovered(self):
        """Whether one more disk may be lost: every host is up and a witness, and what was saved is on two disks again."""
        hosts = self.hosting()
        for h in hosts:
            e, out = self.call(self.peers[h], "status", "GET", "status") if not self.peers[h].busy.locked() else ({"code": 0}, None)
            if e["code"] != 200 or [x["state"] for x in out["spaces"] if x["serving"]] != ["in sync"]:
                return False
        held = [set(out) for n, p in list(self.peers.items()) if n not in self.gone and n not in LIGHTS and n not in CHURN and not p.busy.locked()
                for e, out in [self.call(p, "blobs", "GET", "blobs")] if e["code"] == 200]
        erased = {o["resource"] for o in self.erasures} | {w.get("resource") for w in self.moves} | {w["source"] for w in self.moves}
        return bool(hosts) and all(sum(w["blobs"][-1] in b for b in held) >= 2 for w in list(self.saved) if w["blobs"] and w["t0"] <= self.destroyed_at and w["resource"] not in erased)

    def turnover(self):
        rng, age = self.rng("turnover"), {}
        while "turnover" not in WITHOUT and not self.stop.wait(rng.uniform(0.5, 3) if self.away.locked() else rng.uniform(3, 12)):
            hosts = self.hosting()
            if not hosts or set(hosts) & self.gone:
                continue
            name = min(hosts, key=lambda h: age.setdefault(h, self.now() + rng.random()))
            p = self.peers[name]
            if rng.random() < 0.3 and self.spare and "destroy" not in WITHOUT:
                with self.destroying:
                    if self.now() - self.destroyed_at < 4 or not self.recovered() or not p.busy.acquire(timeout=0):
                        continue
                    f = self.note("destroy", name)
                    self.gone.add(name)
                    self.kill(p)
                    self.destroyed_at = self.now()
                    p.busy.release()
                self.hosts.append(self.make(self.spare.pop(0)).name)
            else:
                f = self.note("drain", name)
                self.call(p, "drain", "POST", "drain", {})
            while name in (self.hosting() or [name]) and not self.stop.wait(0.5):
                pass
            f["t1"] = self.now()
            del age[name]
            if f["kind"] == "drain":
                self.go(self.undrain, p, rng.uniform(5, 30))

    def undrain(self, p, after):
        self.stop.wait(after)
        while p.name not in self.gone and self.call(p, "drain", "POST", "drain", {"cancel": True})[0]["code"] != 200 and not self.over.wait(1):
            pass

    def mayhem(self):
        rng, wires = self.rng("faults"), self.splitting
        def split(f):
            with wires:
                if not self.stop.is_set():
                    self.fault(f)
        def backup(p):
            try:
                self.fault(dict(kind="copy", p=p.name, at=0, length=0, copy=(n := rng.random())))
            except shutil.Error:
                return p.signal(signal.SIGCONT)
            self.stop.wait(rng.uniform(4, 15))
            self.fault(dict(kind="restore", p=p.name, at=0, length=1, copy=n))
        calm = [9, 5, 3][self.seed % 3]
        while not self.stop.wait(rng.uniform(1, calm)):
            kind = rng.choice(["kill"] * 4 + ["stop"] * 3 + ["wipe", "restore", "full"] + ["partition"] * 3)
            name = rng.choice((self.hosting() or PEOPLE) if rng.random() < 0.4 else PEOPLE)
            f = dict(kind=kind, p=name, at=0, length=rng.uniform(0, 3) if kind == "wipe" else rng.uniform(0.5, 12))
            if kind in WITHOUT or name in self.gone or self.peers[name].busy.locked() or self.peers[name].disk.locked():
                continue
            if kind == "partition" and not wires.locked():
                side = [name] + [n for n in base.NAMES if rng.random() < 0.3 and n != name] * (rng.random() < 0.7)
                self.go(split, dict(f, p=None, side=side, how=rng.choice(["drop", "reset"]), length=rng.uniform(65, 75) if rng.random() < 0.08 else rng.uniform(3, 20)))
            elif kind == "restore":
                self.go(backup, self.peers[name])
            elif kind != "partition":
                self.go(self.fault, f)

    def fault(self, f):
        if f["p"] not in self.gone:
            super().fault(f)
        if f["p"] in self.gone:  # it was destroyed while this fault waited
            self.peers[f["p"]].child.kill()

    # ---- after healing

    def view(self, p, scopes, deep):
        """All that a device says about the documents."""
        out = {}
        def ask(key, url, q, pick):
            e, a = self.call(p, "audit", "GET", url, query=q)
            out[key] = pick(a, e) if e["code"] == 200 else f"{e['code']} {e.get('err')}"
            return a if e["code"] == 200 else []
        for s in scopes:
            q, resources = dict(scope=self.ids[s]), {}
            for what, more in ("ls", {}), ("ls deleted", dict(deleted="true")), ("ls set-aside", dict(set_aside="true")):
                for d in ask(f"{what} {s}", "documents", q | more, lambda a, e: "ok"):
                    out[f"{what} {s} {d['resource']}"] = [d.get(k) for k in ("path", "version", "size", "deleted", "concurrent", "set_aside", "only_set_aside", "damaged")]
                    resources[d["resource"]] = d
            for v in ask(f"set-aside {s}", "set-aside", q, lambda a, e: "ok"):
                if not v.get("left_behind"):  # only writers are shown those
                    out[f"set-aside {s} {v['resource']} {v['version']}"] = True
            for r in resources if deep else []:
                ask(f"get {s} {r}", "content", q | dict(resource=r), lambda a, e: [e.get("version"), base.hashlib.sha256(a if isinstance(a, bytes) else b"").hexdigest()[:12]])
                ask(f"log {s} {r}", "history", q | dict(resource=r), lambda a, e: {v["version"]: [sorted(v["parents"] or []), *(bool(v.get(k)) for k in ("set_aside", "current", "locked"))] for v in a})
                if r in self.commented:
                    ask(f"comments {s} {r}", "comments", q | dict(resource=r), lambda a, e: sorted(t["comment"] for t in a["threads"]))
        e, a = self.call(p, "audit", "GET", "hosts", query=dict(space=self.ids["A"]))
        out["hosts A"] = sorted(h["device"] for h in a) if e["code"] == 200 else e["code"]
        ask("who A", "who", dict(target=self.ids["A"]), lambda a, e: sorted((x["person"], x["level"]) for x in a))
        return out

    def views(self, names, deep):
        out = {}
        for t in [spawn(lambda n: out.update({n: self.view(self.peers[n], SCOPES, deep)}), n) for n in names]:
            t.join()
        return out

    def differences(self, views):
        wrong = []
        for key in sorted({k for v in views.values() for k in v}):
            groups = collections.defaultdict(list)
            for n, v in views.items():
                groups[json.dumps(v.get(key), sort_keys=True)].append(n)
            if len(groups) > 1:
                answers = [json.loads(a) for a in groups]
                if all(isinstance(a, dict) for a in answers):
                    answers = [{k[:8]: [[x[:8] for x in v[0]], *v[1:]] for k, v in a.items() if any(b.get(k) != v for b in answers)} for a in answers]
                wrong.append(re.sub(r"([0-9a-f]{10})[0-9a-f]{54}", r"\1", key + ": " + " | ".join(f"{','.join(sorted(ns))} {a}" for a, ns in zip(answers, groups.values())))[:700])
        return wrong

    def states(self):
        out = {}
        for n, p in self.peers.items():
            if n not in self.gone:
                e, a = self.call(p, "status", "GET", "status")
                out[n] = next((x for x in a["spaces"] if x["space"] == self.ids["A"]), None) if e["code"] == 200 else dict(state="no answer")
        return out

    def holdings(self):
        hosts, said = self.hosting(), self.states()
        held = {n: set(self.call(p, "blobs", "GET", "blobs")[1] or []) for n, p in self.peers.items() if n not in self.gone}
        wrong = [f"{n} has {len(held[n] - held['w1'])} more and {len(held['w1'] - held[n])} fewer blobs than w1" for n in [*hosts, *STEADY] if n not in LIGHTS and n in held and held[n] != held["w1"]]
        wrong += [f"{n} says {(said[n] or {}).get('state')}: {(said[n] or {}).get('reason')}" for n in [*hosts, *STEADY] if n in said and (said[n] or {}).get("state") != "in sync"]
        wrong += [f"{n} has pending {json.dumps(said[n]['pending'])[:200]}" for n in STEADY if said[n] and said[n].get("pending")]
        wrong += [f"{n} has {said[n]['unsaved']} unsaved" for n in STEADY if said[n] and said[n].get("unsaved")]
        return wrong + [f"{h} is gone and still a host" for h in hosts if h in self.gone], [f"{n} keeps {len(b)} blobs: {json.dumps(said[n])[:60]}" for n, b in held.items() if b and n[0] == "h" and n not in hosts]

    def agree(self, stage, names, since, before=None):
        while True:
            asked = self.now()
            wrong = self.differences(self.views(names, False))
            if not wrong or asked > since + HEAL:
                views = self.views(names, True)
                wrong = self.differences(views | ({"before": before | {k: views["w1"][k] for k in ("hosts A", "who A")}} if before else {}))
                if not wrong or asked > since + HEAL or before and not self.differences(views) and asked > since + 15:
                    break
            time.sleep(2)
        self.cases["answers compared at the end"] += sum(map(len, views.values()))
        for line in wrong:
            self.flag(f"P61 devices disagree {stage}", line)
        if wrong:
            self.flag(f"P61 devices disagree {stage}", str({n: s and (s["state"], s.get("reason")) for n, s in self.states().items() if n in names}))
            self.hold()
        return views

    def hold(self):
        until = self.now() + int(os.environ.get("CHURN_HOLD", 0))
        print("holding:", self.net.TMP, "pid", os.getpid(), self.ids, *[f"\n  {k}: {v[:6]}" for k, v in self.found.items() if not k[0]], flush=True)
        while self.now() < until and not os.path.exists(self.net.TMP + "/go"):
            time.sleep(1)

    def settle(self):
        healed, P = self.now(), self.peers
        self.commented = {c["resource"] for c in self.comments}
        while (wrong := self.holdings())[0] and self.now() < healed + HEAL:
            time.sleep(1)
        self.took = self.now() - healed
        for text in wrong[0]:
            self.flag("P33 not converged 60 s after healing", text)
        time.sleep(8)  # devices merge, and carry edits over moves, by themselves once they are current
        views = self.agree("60 s after healing", list(STEADY), healed)
        if wrong[0] and not self.found.get((False, "P61 devices disagree 60 s after healing")):
            self.hold()
        self.judge(views["w1"])
        for text in self.holdings()[1]:
            self.flag("a former host keeps its copy", text)
        for n in STEADY:
            self.kill(P[n])
            self.start(P[n])
        p = self.new("fresh")
        p.json("device", "link", self.must(P["w1"], "POST", "devices", {"request": p.json("device", "link")["request"], "name": "fresh"})["answer"])
        self.start(p)
        self.agree("after a restart, or with a new device", [*STEADY, "fresh"], self.now(), views["w1"])
        self.guests()
        if "folders" not in WITHOUT:
            self.judge_folders()

    def guests(self):
        """Those who were let in late or again see less history, but the same current documents. Those who are out hold nothing."""
        P, since = self.peers, self.now()
        for s in DOCS:
            self.give("o", LATE, s, "read")
        may = lambda n, s: (self.call(P["o"], "audit", "GET", "can", query=dict(who=P[n].person, level="read", target=self.ids[s]))[1] or {}).get("allowed")
        for s in DOCS:
            names = ["w1"] + [n for n in CHURN + [LATE] if may(n, s)]
            while True:
                asked, views = self.now(), {n: {k: v[:3] if k.startswith("ls") else v for k, v in self.view(P[n], [s], True).items() if k.split()[:2] in (["ls", s], ["get", s]) and v != "404 not_found"} for n in names}
                if not (wrong := self.differences(views)) or asked > since + HEAL:
                    break
                time.sleep(2)
            self.cases["late members compared"] += len(names) - 1
            for line in wrong:
                self.flag("P61 a member who was let in late disagrees", line)
            if wrong:
                self.hold()
        if not may("v", "A"):
            self.flag("P23 a cut that was signed after its signer's removal was confirmed is in force", "v has no access")
        for n in CHURN:
            if not any(may(n, s) for s in SCOPES) and (held := self.call(P[n], "blobs", "GET", "blobs")[1]):
                self.flag("P20 a removed device keeps its copy", f"{n} lists {len(held)} blobs")

    def judge_folders(self):
        read = lambda n: {f: open(f"{self.net.TMP}/folder-{n}/{f}").read() for f in os.listdir(f"{self.net.TMP}/folder-{n}") if f[0] != "."}
        a, b = read("w1"), read("w2")
        if a != b:
            self.flag("P69 folders differ", str([f for f in a | b if a.get(f) != b.get(f)]))
        for x in self.words:
            self.cases["words looked for in folders"] += 1
            if x["p"] != "cf" and not any(x["word"] in text for text in a.values()):
                self.flag("P69 a word is lost from the folders", str(x), x["gen"] != self.peers[x["p"]].gen)
            elif any(text.count(x["word"]) > 1 for text in a.values()):
                self.flag("P69 a word is doubled", str(x))

    def judge(self, view):
        p, logs = self.peers["w1"], {}
        for k, v in view.items():
            logs.update(v if k.startswith("log ") and isinstance(v, dict) else {})
        orders = [o for o in self.erasures if o["code"] < 400]
        whole = {o["resource"] for o in orders if not o["version"] or o["seen"] == [o["version"]]}
        meant = {o["resource"] for o in orders if not o["version"]}
        for _ in self.moves:  # erasing a moved document takes the history that it left
            whole |= {w["source"] for w in self.moves if w.get("resource") in whole or "resource" not in w}
            meant |= {w["source"] for w in self.moves if w.get("resource") in meant or "resource" not in w}
        erased = lambda w: w["resource"] in meant or any(o["version"] == w["version"] for o in orders)
        tell = lambda w: f"{w['op']} {w.get('id', '')} {w['scope']} {w['resource'][:10]} version {w['version'][:10]} by {w['p']}, {w['state']} at {w['t0']:.2f}-{w['t1']:.2f}"
        for w in self.saved + [w for w in self.writes if w.get("state") == "local" and w["p"] in STEADY and w["gen"] == self.peers[w["p"]].gen]:
            if erased(w):
                continue
            self.cases["saved writes read back"] += 1
            e, out = self.call(p, "audit", "GET", "content", query=dict(scope=self.ids[w["scope"]], resource=w["resource"], version=w["version"]))
            near = [(o["p"], o["version"] and o["version"][:10], o["t0"], o["code"]) for o in orders if o["resource"] == w["resource"]]
            if e["code"] == 404 and any(o["code"] == 409 and o["resource"] == w["resource"] and o["version"] in (None, w["version"]) for o in self.erasures):
                self.flag("P29 an erasure that reported failure took effect", tell(w))
            elif e["code"] == 404 and w["resource"] in whole:
                self.flag("P55 erasing the only version that a device had destroyed others", f"{tell(w)}; erasures there {near}")
            elif (w["version"] not in logs and e["code"] != 200) or "id" in w and out != wording(w):
                self.flag(f"B4 a {'local' if w['state'] == 'local' else 'saved'} write cannot be read", f"{tell(w)}: {e.get('msg')}; erasures there {near}")
            elif w["version"] not in logs:
                self.flag("a saved write is in no listed document's log", f"{tell(w)}; erasures there {near}")
            elif logs[w["version"]][1]:
                cuts = [c for c in self.cuts if c["code"] in (0, 200, 202) and c["to"] in (w["p"], "c1" * (w["p"] == "c2")) and c["t1"] > w["t0"] - 80]
                before = [c for c in cuts if c["t0"] < w["t1"] + 0.2 and not any(g["op"] == "grant" and g["to"] == w["p"] and c["t0"] < g["t0"] < w["t0"] and c["confirmed"] for g in self.events)]
                after = min((c for c in cuts if c["t0"] > w["t1"]), key=lambda c: c["t0"], default={})
                self.flag("a standing writer's version is set aside" if w["p"] in [*STEADY, "v"] else "a write saved as or after its author was removed is set aside" if before else
                          "P21 a write saved before its author's removal is set aside", f"{tell(w)}; next cut by {after.get('p')} at {after.get('t0')}; erasures there {near}", w["p"] not in [*STEADY, "v"] and bool(before))
        paths = {v[0] for k, v in view.items() if k.startswith("ls ") and isinstance(v, list)}
        for w in self.writes:
            if w.get("code", 0) >= 400 and w["where"].get("path") == f"c/{w['id']}":
                self.cases["failed puts looked for"] += 1
                if w["where"]["path"] in paths:
                    self.flag("P29 a put that failed took effect", f"write {w['id']} by {w['p']} at {w['t0']} got {w['code']}")
        for n in CHURN:  # P22: a last write that reached nobody is kept for its author
            e, names = self.call(self.peers[n], "audit", "GET", "unsaved")
            kept = {self.call(self.peers[n], "audit", "GET", "unsaved/content", query=dict(name=x["name"]))[1] for x in (names if e["code"] == 200 else [])}
            last = {w["resource"]: w for w in self.writes if w.get("p") == n and "version" in w}
            for w in last.values():
                if w["state"] == "local" and w["gen"] == self.peers[n].gen and w["resource"] not in self.touched:
                    self.cases["local writes of removed writers"] += 1
                    if w["version"] not in logs and wording(w) not in kept:
                        self.flag("P22 a removed writer's unsaved write is neither with the others nor under `unsaved`", tell(w))
        built = {parent for v in logs.values() for parent in v[0]}
        for w in self.writes:  # P21, P23: signed after a confirmed removal, under the grant that it ended
            grants = [g["t0"] for g in self.events if g["op"] == "grant" and g["to"] == w.get("p") and g["t0"] < w["t1"]] if w.get("p") in CHURN else []
            if "version" in w and any(c["confirmed"] and c["to"] == w["p"] and max(grants, default=0) < c["t0"] - 5 and c["t1"] < w["t0"] - 0.1 for c in self.cuts):
                self.cases["late edits"] += 1
                if w["version"] in logs and not logs[w["version"]][1] and w["version"] not in built:
                    near = [o for o in orders if o["resource"] == w["resource"]]
                    self.flag("P21 a late edit counts, and nobody built on it" + " (after an erasure)" * bool(near), tell(w))
        for o in orders:
            if o.get("confirmed") and o["p"] in STEADY:
                for n in STEADY:
                    for v in [o["version"]] if o["version"] else o["seen"]:
                        self.cases["erased versions asked for"] += 1
                        if self.call(self.peers[n], "audit", "GET", "content", query=dict(scope=self.ids[o["scope"]], resource=o["resource"], version=v))[0]["code"] == 200:
                            self.flag("P51 an erased version is readable after healing", f"{n}: {v[:10]} of {o['resource'][:10]}, erased by {o['p']} at {o['t0']}")
        for c in self.comments:
            threads = view.get(f"comments {c['scope']} {c['resource']}")
            if isinstance(threads, list) and c["p"] in STEADY and c["resource"] not in whole and c["comment"] not in threads:
                self.flag("a saved comment is lost", f"{c['resource'][:10]} by {c['p']} at {c['t0']}")
        for f in self.faults:
            if f["kind"] == "died":
                self.flag("a peer exited by itself", str(f))
        for e in self.events:
            if e["code"] == 500:
                self.flag("an internal error", f"{e['p']} {e['op']} at {e['t0']}: {e['msg']}")

    def play(self):
        self.moves, self.splitting = [], threading.Lock()
        self.setup()
        for n in PEOPLE:
            self.go(self.reader, n)
            if n not in ("r", LATE, "cf", "ra"):
                self.go(self.writer, n)
        for job in [(self.remover, n) for n in ("c1", "c3", "cf")] + [(self.typist, n) for n in FOLDERS if "folders" not in WITHOUT] + [(self.newcomer,), (self.rogue,), (self.turnover,), (self.mayhem,)]:
            self.go(*job)
        time.sleep(self.seconds)
        self.stop.set()
        for t in self.threads:
            t.join()
        self.faults += [dict(kind="died", p=n, t0=self.now(), t1=self.now()) for n, p in self.peers.items() if p.child.poll() is not None and n not in self.gone]
        self.settle()

    def report(self):
        count = lambda items: ", ".join(f"{k} {n}" for k, n in sorted(collections.Counter(items).items()))
        print("requests:", count(e["op"] for e in self.events if e["code"] and e["op"] not in ("start", "setup", "audit")))
        print("done:", count(w.get("state", "failed") + " puts" for w in self.writes), count(e["op"] for e in self.events if e["op"] in ("grant", "revoke", "erase", "review") and e["code"] in (200, 202)))
        print("faults:", count(f["kind"] for f in self.faults if f["kind"] != "copy"))
        print("plan:", "; ".join(f"{f['t0']:.1f}-{f['t1']:.1f} {f['kind']} {f['p'] or ','.join(f['side'])}" for f in self.faults))
        print("cases:", count(self.cases), f"; converged after {self.took:.0f} s")
        for (limit, kind), items in sorted(self.found.items(), key=lambda x: (not x[0][0], x[0][1])):
            print(f"{'limit' if limit else 'VIOLATION'}: {kind}: {len(items)}", *items[:3 if limit else 8], *items[8:][-1:] * (not limit), sep="\n    ")
        bad = sorted(kind for limit, kind in self.found if not limit)
        print(*self.broken, f"seed {self.seed}: " + ("VIOLATED: " + "; ".join(bad) if bad else "the run itself broke" if self.broken else "no violation"), sep="\n")
        return 1 if bad else 2 * bool(self.broken)


def main():
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        print(__doc__)
        sys.exit(2)
    if not os.environ.get("PROMISE_INSIDE"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, PROMISE_INSIDE="1"))
    import net
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run, keep = Churn(int(sys.argv[1]), net), os.environ.get("PROMISE_KEEP")
    try:
        run.play()
    except (Exception, SystemExit):
        print(traceback.format_exc(), *run.broken, dict(run.found), "the run itself broke")
        sys.exit(2)
    finally:
        run.close()
        if keep:
            os.makedirs(f"{keep}/c{run.seed}.logs", exist_ok=True)
            for n in run.peers:
                shutil.copy(f"{net.TMP}/{n}.log", f"{keep}/c{run.seed}.logs")
            with open(f"{keep}/c{run.seed}.json", "w") as f:
                json.dump(dict(events=list(run.events), faults=run.faults, writes=run.writes, saved=run.saved, erasures=run.erasures, words=run.words, ids=run.ids, wall=run.wall,
                               devices={n: p.device for n, p in run.peers.items()}), f)
    sys.exit(run.report())


if __name__ == "__main__":
    main()
