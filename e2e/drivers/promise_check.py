#!/usr/bin/env python3
"""promise_check.py SEED: a black-box check of Harborline's promises, under load and seeded faults.

Run as root in the project's checkout. It needs unshare, nsenter, mount, ip and nft, and about three minutes.
Every peer has a network namespace of its own, and nftables makes the partitions (wires.py). A full disk is a private tmpfs.
An even seed has short partitions. An odd seed has one that outlasts the lease. The seed fixes the plan of faults, not the timing.
Exits 1 on a violation (2 if the run itself broke), and prints its finding last.
Its hosts are named and never change. churn_check.py, which builds on this file, has repair, five hosts and owners who are away.

  HARBORLINE=FILE         use this binary instead of building one
  PROMISE_KEEP=DIR        keep the record (SEED.json) and the peers' logs
  promise_check.py --check SEED.json     judge a kept record again
"""
import base64, bisect, collections, datetime, functools, hashlib, itertools, json, os, random, shutil, signal
import socket, subprocess, sys, threading, time, traceback, urllib.parse

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
from wires import Wires

HEAL, WELL, LEASE = 60, 10, 60  # the time to converge; what "well before" means; the default lease
LIGHT, BUDGET = "lt", 3_000_000
HOSTS = ["h0", "h1", "h2", "h3"]
PEOPLE = ["o0", "o1", "ad", "w1", "w2", "r1", "lt", "c1", "c2", "c3", "c4", "x"]  # lt: light; c*: granted and revoked, c4 for good; x: never admitted
LINKED = ["l0", "l1", "l2", "l3"]
NAMES = HOSTS + PEOPLE + LINKED
SPACES = {"A": ("o0", HOSTS[:3]), "B": ("o1", HOSTS), "C": ("o0", ["h3"])}
DOCS = ["A", "A/g", "A/g/s", "A/open", "B", "B/g", "C"]
FOLDER, FOLDERS = "B/f", ["o0", "w1", "w2"]  # a scope that these people use only through synced folders
STORIES = "A/e"  # a scope whose documents get erased
SCOPES = DOCS + [FOLDER, STORIES]
STANDING = [("ad", "A", "admin"), ("w1", "A", "write"), ("w1", "A/g", "write"), ("w2", "A", "write"),
            ("w2", "A/g/s", "write"), ("r1", "A", "read"), ("o1", "A/g", "write"), ("o0", "B", "write"),
            ("w1", "B", "write"), ("w2", "B", "write"), ("w2", "B/g", "write"), ("r1", "B/g", "read"),
            ("ad", "B", "read"), ("w1", "C", "write"), ("w2", "C", "write"), ("r1", "C", "read")]
STANDING += [(n, FOLDER, "write") for n in FOLDERS] + [(n, STORIES, "write") for n in ("w1", "w2", LIGHT)] + [("r1", STORIES, "read")]
STANDING += [(LIGHT, "A", "write"), (LIGHT, "A/g", "read"), (LIGHT, "B", "write")]
LEVELS = ["none", "hold", "read", "write", "admin"]
HOT = ["hot0", "hot1"]


def standing(name, scope):
    """The level that a person keeps for the whole run."""
    owner, hosts = SPACES[scope[0]]
    if name == owner or (name, scope[0], "admin") in STANDING:
        return 4
    if scope == "A/open" and standing(name, "A") >= 2:
        return 2
    return max([LEVELS.index(l) for n, s, l in STANDING if (n, s) == (name, scope)] + [int(name in hosts)])


def bits(mask):
    while mask:
        low = mask & -mask
        yield low.bit_length() - 1
        mask ^= low


# ---------------------------------------------------------------- the rules, from docs/reference/rules.md alone

def cbor(b, i=0):
    major, n, i = b[i] >> 5, b[i] & 31, i + 1
    if major == 7:
        return n == 21, i
    if n >= 24:
        size = 1 << n - 24
        n, i = int.from_bytes(b[i:i + size], "big"), i + size
    if major == 0:
        return n, i
    if major in (2, 3):
        return b[i:i + n].hex(), i + n
    out = []
    for _ in range(n * (2 if major == 5 else 1)):
        v, i = cbor(b, i)
        out.append(v)
    return (dict(zip(out[::2], out[1::2])) if major == 5 else out), i


class Rules:
    """One space's records. A set of records is a bit mask."""
    FIELDS = "kind space signer device via scope person target nonce seen list level can_share chain notice rules".split()
    FIELDS += "lease no_history relay overrides_past owners trustees need approvals until learner among heritable number round".split()

    def __init__(self, lines):
        self.r = {}
        for line in sorted(lines, key=lambda line: line.startswith("void:")):  # void on any peer is void: the votes only add up
            body = base64.b64decode(line.removeprefix("void:"))[:-64]
            r = dict.fromkeys(self.FIELDS) | {self.FIELDS[k]: v for k, v in cbor(body)[0].items()}
            for k in ("seen", "list"):
                r[k] = [r[k][i:i + 64] for i in range(0, len(r[k] or ""), 64)]
            chain = r["chain"] or (r["notice"] and cbor(bytes.fromhex(r["notice"]))[0][0])
            if chain:
                r["of"], r["keys"] = chain[:64], [chain[i:i + 64] for i in range(128, len(chain), 384)]
            r["id"] = hashlib.sha256(b"harborline\0record\0" + body).hexdigest()
            self.r[r["id"]], r["void"] = r, line.startswith("void:")
        for i, r in enumerate(self.r.values()):
            r["bit"] = 1 << i
        self.past, self.kills, self.killers, self.people = map(functools.cache, (self.past, self.kills, self.killers, self.people))
        kind = lambda *ks: [r for r in self.r.values() if r["kind"] in ks and not r["void"]]
        self.owners, self.grants, self.cuts, self.devices = kind(1)[0]["list"], kind(4), kind(5, 6, 7), kind(1, 2)
        self.void_mask = sum(r["bit"] for r in self.r.values() if r["void"])
        self.all, self.cut_mask = (1 << len(self.r)) - 1, sum(c["bit"] for c in self.cuts)

    def past(self, id):
        r = self.r[id]
        named = [r[k] for k in ("space", "device", "via", "scope", "target") if r[k]] + r["seen"] + (r["list"] if r["kind"] > 1 else [])
        return functools.reduce(int.__or__, map(self.past, named), r["bit"])

    def held(self, heads):
        if heads and all(h in self.r for h in heads):
            return functools.reduce(int.__or__, map(self.past, heads))

    def up(self, id, field):
        while id:
            yield id
            id = self.r[id][field]

    def touches(self, c, g):
        if c["kind"] == 7:
            return self.kills(c["id"], g["device"]) and (g["id"] not in c["list"] if c["signer"] else self.past(g["id"]) & c["bit"])
        if c["kind"] == 5:
            if c["target"] != g["id"]:
                return False
        else:
            signer, via, above = self.r[c["device"]]["of"], self.r.get(c["via"]), list(self.up(g["scope"], "scope"))
            if g["person"] != c["person"] or c["scope"] not in above or c["id"] in g["list"] or g["overrides_past"] and self.past(g["id"]) & c["bit"]:
                return False
            if not (signer in self.owners or signer == g["person"] or via and (
                    via["id"] in self.up(g["via"], "via") or g["level"] in (2, 3) and via["level"] == 4 and via["scope"] in above)):
                return False
        return not any(self.kills(k["id"], own) for k in self.cuts if k["bit"] & self.past(g["id"])
                       for own in (c["device"], c["via"]) if own)

    def kills(self, cut, id):
        c, r = self.r[cut], self.r[id]
        if r["kind"] != 4:
            return c["kind"] == 7 and c["keys"][-1] in r["keys"]
        child = None
        for a in self.up(id, "via"):
            if self.touches(c, self.r[a]) and (c["kind"] == 7 or child not in c["list"]):
                return True
            child = a
        return False

    def killers(self, id):
        return sum(c["bit"] for c in self.cuts if self.kills(c["id"], id))

    def live(self, r, held):
        return bool(r["bit"] & held) and not self.killers(r["id"]) & held

    def people(self, held, scope):
        """Each person's level on a scope. The load makes no cycle of groups."""
        out, above = dict.fromkeys(self.owners, 4), list(self.up(scope, "scope"))
        for g in self.grants:
            if (g["scope"] == scope or g["scope"] in above and g["level"] in (1, 4)) and self.live(g, held):
                to = {g["person"]: 4} if g["person"] else {p: l for p, l in self.people(held, g["target"]).items() if l >= 2}
                for p, l in to.items():
                    out[p] = max(out.get(p, 0), min(l, g["level"]))
        return out

    def level(self, held, scope, person, device):
        retired = any(c["kind"] == 7 and c["bit"] & held and c["keys"][-1] == device for c in self.cuts)
        return 0 if retired else self.people(held, scope).get(person, 0)


# ---------------------------------------------------------------- the network

def spawn(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True)
    t.start()
    return t


def http(conn, method, url, body):
    s, f = conn
    s.sendall(f"{method} {url} HTTP/1.1\r\nHost: h\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
    code, head = int(f.readline().split()[1]), {}
    while (line := f.readline().strip()):
        k, v = line.decode().split(": ", 1)
        head[k.lower()] = v
    if "content-length" in head:
        data = f.read(int(head["content-length"]))
        if len(data) != int(head["content-length"]):
            raise OSError("the body was cut")
        return code, head, data
    parts = []
    while (n := int(f.readline(), 16)):
        parts.append(f.read(n + 2)[:n])
    f.readline()
    return code, head, b"".join(parts)


def content(id, size):
    return b"%d\n" % id + random.Random(id).randbytes(size)


def telling(id, n):
    """Version n of a story. The versions share their first 250 KB."""
    return random.Random(f"story {id}").randbytes(250_000) + random.Random(f"story {id} {n}").randbytes(150_000 if n == 0 else 20_000)


# ---------------------------------------------------------------- the run

class Run:
    def __init__(self, seed, net):
        self.seed, self.net, self.wires = seed, net, Wires(NAMES)
        self.long, self.stories, self.wall, self.example = seed % 2, [], time.time(), {}
        self.seconds = 115 if self.long else 90
        self.binary = net.build()
        self.zero, self.local, self.lock = time.monotonic(), threading.local(), threading.Lock()
        self.events, self.faults, self.writes, self.saved, self.broken = [], [], [], [], []
        self.peers, self.ids, self.records, self.mounts = {}, {}, {s: set() for s in SPACES}, []
        self.stop, self.over, self.threads = threading.Event(), threading.Event(), []
        self.files, self.typed = {n: {} for n in FOLDERS}, {}
        self.destroying, self.destroyed_at = threading.Lock(), -1e9

    def now(self):
        return round(time.monotonic() - self.zero, 4)

    def rng(self, *what):
        return random.Random(repr((self.seed, what)))

    def go(self, f, *args):
        def guarded():
            try:
                f(*args)
            except BaseException:
                self.broken.append(traceback.format_exc())
        self.threads.append(spawn(guarded))

    def call(self, p, op, method, url, body=b"", query=None, **note):
        """Makes one request and records it. Code 0 means that no whole answer came."""
        conns, life = self.local.__dict__, p.life
        e = dict(note, p=p.name, op=op, t0=self.now(), gen=p.gen, life=life, code=0)
        head, out = {}, None
        try:
            if conns.get(p.name, (None,))[0] != life:
                s = socket.socket(socket.AF_UNIX)
                s.settimeout(60)
                s.connect(p.home + "/api.sock")
                conns[p.name] = life, (s, s.makefile("rb"))
            e["code"], head, out = http(conns[p.name][1], method, "/v1/" + url + ("?" + urllib.parse.urlencode(query) if query else ""),
                                        json.dumps(body).encode() if isinstance(body, dict) else body)
        except (OSError, IndexError, ValueError) as err:
            conns.pop(p.name, None)
            e["err"] = repr(err)[:80]
        e["t1"] = self.now()
        if head.get("content-type") == "application/json":
            out = json.loads(out)
        if e["code"] >= 400:
            e["err"], e["msg"], out = out["error"]["code"], out["error"]["message"][:160], out["error"]
        if "harborline-version" in head:
            e["version"] = head["harborline-version"]
        if "harborline-freshness" in head:  # with no date, it claims nothing
            fresh = json.loads(head["harborline-freshness"])
            e["as_of"] = datetime.datetime.fromisoformat(fresh["as_of"]).timestamp() - self.wall if "as_of" in fresh else -1e9
            e["stale"] = fresh.get("reason", "")[:80]
        self.events.append(e)
        return e, out

    def must(self, p, method, url, body=b"", query=None):
        e, out = self.call(p, "setup", method, url, body, query)
        assert e["code"] == 200, e
        return out

    def new(self, name, small=False):
        p = self.net.Peer(self.binary, {"home": f"{self.net.TMP}/{name}/home", "pid": None, "card": None})
        p.name, p.life, p.gen, p.blobs_seen, p.who, p.busy = name, 0, 0, (0, 0, set()), name, threading.Lock()
        os.mkdir(f"{self.net.TMP}/{name}")
        if small:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "small", f"{self.net.TMP}/{name}"], check=True)
            self.mounts.append(f"{self.net.TMP}/{name}")
        return p

    def start(self, p):
        seeds = ["--peer", self.peers["h0"].card] if p.life == 0 and p.name != "h0" else []
        for _ in range(60):
            p.life += 1
            with open(f"{self.net.TMP}/{p.name}.log", "a") as log:
                print(f"--- started at {self.now()}", file=log, flush=True)
                p.child = subprocess.Popen([*self.wires.enter(p.name), self.binary, "--home", p.home,
                                            "serve", "--listen", self.wires.address(p.name), *seeds], stdout=log, stderr=log,
                                           env=dict(os.environ, GOMAXPROCS="2"))
            p.pid, self.peers[p.name] = p.child.pid, p
            while p.child.poll() is None:
                e, out = self.call(p, "start", "GET", "identity")
                if e["code"] == 200:
                    p.person, p.device, p.card = out["person"], out["device"], out["card"]
                    return
                time.sleep(0.02)
            self.faults.append(dict(kind="no start", p=p.name, t0=self.now(), t1=self.now()))
            time.sleep(1)
        raise RuntimeError(f"{p.name} does not start")

    def setup(self, small):
        for name in HOSTS + PEOPLE:
            p = self.new(name, name in small)
            p.json("init", "--name", name, "--community" if name in HOSTS else "--follow-strangers")
            self.start(p)
            if name in HOSTS[1:]:
                self.must(self.peers["h0"], "POST", "network/admit", {"card": p.card})
        self.peers[LIGHT].json("settings", "--budget", f"{BUDGET // 10**6}MB")
        self.absent = []
        for i in range(6):  # people who are granted and revoked, and never run
            p = self.new(f"d{i}")
            p.json("init", "--name", p.name)
            self.absent.append(p.json("id"))
        P = self.peers
        self.net.until(lambda: all(self.must(p, "GET", "status")["attached"] for p in P.values()), "attach", 30)
        for s in SCOPES:
            owner, hosts = SPACES[s[0]]
            self.ids[s] = (self.must(P[owner], "POST", "groups", {"scope": s})["scope"] if "/" in s else
                           self.must(P[owner], "POST", "spaces", {"name": s, "hosts": [P[h].card for h in hosts]})["space"])
        self.must(P["o0"], "POST", "grants", {"group": "A", "scope": "A/open", "level": "read"})
        for name, s, level in STANDING + [("c4", "A", "write"), ("c4", "B", "write")]:
            link = self.must(P[SPACES[s[0]][0]], "POST", "grants", {"who": P[name].card, "scope": s, "level": level})["link"]
            self.must(P[name], "POST", "join", {"link": link})
        for n in FOLDERS:
            self.must(P[n], "POST", "folders", {"dir": f"{self.net.TMP}/folder-{n}", "scope": self.ids[FOLDER]})
        for s in DOCS:
            for path in HOT:
                assert self.put(P[SPACES[s[0]][0]], s, path, 100, "replicated")["code"] == 200
        for p in P.values():
            for s in DOCS:
                if standing(p.name, s) >= 2:
                    self.net.until(lambda: self.get(p, s, HOT[-1])["code"] == 200, "first read", 30)
        for s in "AB":
            self.net.until(lambda: self.get(P["c4"], s, HOT[-1])["code"] == 200, "first read", 30)

    # ---- clients

    def put(self, p, s, path, size, wait="saved"):
        with self.lock:
            w = dict(id=len(self.writes), scope=s, size=size, path=path or f"c/{len(self.writes)}")
            self.writes.append(w)
        e, out = self.call(p, "put", "PUT", "content", content(w["id"], size),
                           dict(scope=self.ids[s], path=w["path"], wait=wait, timeout="2s"), scope=s, path=w["path"], w=w["id"])
        w.update({k: e[k] for k in ("p", "t0", "t1", "gen", "life", "code")})
        if e["code"] in (200, 202):
            w.update(version=out["version"], resource=out["resource"], blobs=out["blobs"], state=out["state"])
            if out["state"] in ("saved", "replicated"):
                self.saved.append(w)
        return e

    def get(self, p, s, path, target=None, op="get", **query):
        e, out = self.call(p, op, "GET", "content", query=dict(query or {"path": path}, scope=target or self.ids[s]), scope=s, path=path)
        if e["code"] == 200:
            first = out.split(b"\n")[0]
            w = self.writes[int(first)] if first.isdigit() and int(first) < len(self.writes) else None
            e["intact"] = bool(w) and (w["scope"], w["path"]) == (s, path) and out == content(w["id"], w["size"])
            e["w"] = w and w["id"]
        return e

    def ls(self, p, s, target=None, op="ls"):
        e, out = self.call(p, op, "GET", "documents", query={"scope": target or self.ids[s]}, scope=s)
        if e["code"] == 200:
            e["cold"] = hex(sum({1 << int(d["path"][2:]) for d in out or [] if d["path"].startswith("c/")}))
            e["hot"] = [(d["path"], d["version"], d.get("set_aside", 0)) for d in out or [] if not d["path"].startswith("c/")]
        return e

    def status(self, p):
        e, out = self.call(p, "status", "GET", "status")
        if e["code"] == 200:
            space, peer = {v: k for k, v in self.ids.items()}, {getattr(q, "device", 0): n for n, q in list(self.peers.items())}
            e["problems"], e["light"] = out.get("problems"), out.get("light")
            e["spaces"] = {space[x["space"]]: dict(state=x["state"], heads=x.get("heads"), removed=x.get("removed"), problems=x.get("problems"),
                           serving=x["serving"], reason=x.get("reason"),
                           peers=" ".join(f"{peer.get(q['device'])}={q['state']}" for q in x.get("peers") or [] if q["state"] != "offline"))
                           for x in out["spaces"] or []}
        return e

    def watch(self, p):
        """Asks for the status, and straight afterwards for the blobs."""
        while not self.over.is_set():
            before = self.status(p)
            e, out = self.call(p, "blobs", "GET", "blobs")
            if e["code"] == 200:
                now, old = set(out or []), p.blobs_seen[2]
                e["new"], e["gone"] = list(now - old), list(old - now)
                e["said"] = before.get("spaces") if before["life"] == e["life"] else None
                e["was_light"] = bool(before.get("light"))
                e["said_at"], p.blobs_seen = before["t0"], (e["t0"], e["gen"], now)
            time.sleep(0.3 if e["code"] else 0.03)

    def writer(self, p, n):
        rng = self.rng("writer", p.name, n)
        mine = ["A", "A/g", "B", "B/g"] if p.who[0] == "c" else [s for s in DOCS if standing(p.who, s) >= 3]
        while not self.stop.wait(rng.expovariate(4)):
            size = rng.randrange(300_000, 1_200_000) if rng.random() < (0.06 if p.name == LIGHT else 0.006) else rng.randrange(4000)
            self.put(p, rng.choice(mine), rng.choice(HOT) if rng.random() < 0.5 else None, size, "local" if rng.random() < 0.1 else "saved")

    def reader(self, p, n):
        rng = self.rng("reader", p.name, n)
        mine = [s for s in DOCS if standing(p.who, s)] or ["A", "A/g", "A/open", "B", "B/g"]
        while not self.stop.is_set():
            s = rng.choice(mine if rng.random() < 0.85 else DOCS)
            target = s if rng.random() < 0.25 and p.name not in HOSTS else self.ids[s]
            if target == "A/g/s" and p.who == "w2":
                target = "A/s"  # a closed parent is left out of a path
            op = rng.choice(["can"] * 3 + ["who", "graph", "hot"] if p.name in HOSTS else
                            ["hot"] * 6 + ["cold"] * 3 + ["ls"] * 3 + ["can"] * 3 + ["who"] * 2 + ["fetch"] * 2 + ["graph"])
            pool = [w for w in self.saved[-rng.choice([60, 600, 6000]):] if w["scope"] == s and w["path"] not in HOT] if op in ("cold", "fetch") else []
            before = self.status(p)
            if before["code"] != 200:
                time.sleep(0.03)
                continue
            if op == "cold" and pool:
                e = self.get(p, s, rng.choice(pool)["path"], target)
            elif op == "fetch" and pool:
                w, source = rng.choice(pool), rng.choice([n for n in SPACES[s[0]][1] * 3 + ["o0", "o1", "ad"] if n != p.name])
                e, out = self.call(p, "fetch", "GET", "blob", scope=s, w=w["id"], source=source,
                                   query={"blob": w["blobs"][0], "from": self.peers[source].card, "resource": w["resource"]})
                if e["code"] == 200:
                    e["intact"] = hashlib.sha256(out).hexdigest() == w["blobs"][0]
            elif op == "ls":
                e = self.ls(p, s, target)
            elif op == "can":
                person = rng.choice([self.peers[n].person for n in PEOPLE + ["c1", "c2", "c3", "h3"]] + [d["person"] for d in self.absent])
                asked = rng.randrange(1, 5)
                e, out = self.call(p, op, "GET", op, query=dict(who=person, level=LEVELS[asked], target=target), scope=s, person=person, asked=asked)
                if e["code"] == 200:
                    e.update(heads=out["heads"], allowed=out["allowed"], level=LEVELS.index(out["level"]))
            elif op in ("who", "graph"):
                e, out = self.call(p, op, "GET", op, query={"target": target}, scope=s)
                if e["code"] == 200:
                    e["access"] = {a["person"][:12]: LEVELS.index(a["level"]) for a in (out if op == "who" else out["access"])}
                    if op == "graph":
                        e.update(heads=out["heads"], live=sorted(g["grant"][:12] for g in out["grants"] if g["live"]))
            else:
                e = self.get(p, s, rng.choice(HOT), target)
            after = self.status(p)
            e["by_name"] = target != self.ids[s]
            e["around"] = [x.get("spaces", {}).get(s[0]) if x["life"] == e["life"] else None for x in (before, after)]
            time.sleep(rng.expovariate(6 if p.name in HOSTS else 10))

    def scan(self, name):
        """Records how a synced folder has changed."""
        folder, files, t = f"{self.net.TMP}/folder-{name}", {}, self.now()
        for file in set(os.listdir(folder)) | set(self.files[name]):
            if file[0] != "." and not file.endswith(".tmp"):
                try:
                    with open(f"{folder}/{file}", errors="replace") as f:
                        files[file] = f.read()
                except FileNotFoundError:
                    pass
        changes = {k: files.get(k) for k in files | self.files[name] if files.get(k) != self.files[name].get(k)}
        self.files[name] = files
        if changes:
            self.events.append(dict(p=name, op="scan", t0=t, t1=self.now(), code=1, gen=0, life=0, changes=changes))
        return files

    def typist(self, name):
        """Every file has one author, who counts up in it."""
        rng, count = self.rng("typist", name), 0
        while not self.stop.wait(rng.expovariate(3)):
            self.scan(name)
            count += 1
            file = f"{name}-{rng.randrange(4) if rng.random() < 0.8 else count + 4}.txt"
            path, self.typed[file] = f"{self.net.TMP}/folder-{name}/{file}", f"{file} {count}\n"
            with open(path + ".tmp", "w") as f:
                f.write(self.typed[file])
            os.rename(path + ".tmp", path)
            self.events.append(dict(p=name, op="save", t0=self.now(), t1=self.now(), code=1, gen=0, life=0, changes={file: self.typed[file]}))

    def clients(self, p):
        if p.name in FOLDERS:
            self.go(self.typist, p.name)
        spawn(self.watch, p)
        for n in range(1 if p.name in HOSTS + ["x"] else 2):
            self.go(self.reader, p, n)
            if p.who in ("o0", "o1", "w1", "w2") or n == 0 and p.who in ("ad", "c1", "c2", "c4", LIGHT):
                self.go(self.writer, p, n)

    def grant(self, by, card, s, level, **more):
        e, out = self.call(self.peers[by], "grant", "POST", "grants", dict(more, who=card, scope=self.ids[s], level=level), scope=s,
                           to=next((n for n in PEOPLE if self.peers[n].card == card), "absent"))
        e["record"] = out["grant"] if e["code"] == 200 else None
        return e["record"]

    def revoke(self, by, s, to, **body):
        e, out = self.call(self.peers[by], "revoke", "POST", "revoke", dict(body, scope=self.ids[s]), scope=s, to=to)
        e["record"] = (out or {}).get("record") or (out or {}).get("revocation", {}).get("record")
        e["confirmed"] = e["code"] == 200 and bool(out.get("confirmation", {}).get("confirmed"))
        return e["code"]

    def leaver(self, space):
        """c4 is removed for good, in a long run just after it is cut off. It keeps asking a host and a colleague for a blob."""
        self.stop.wait(10)
        while self.revoke(SPACES[space][0], space, "c4", who=self.peers["c4"].person) not in (200, 202, 404) and not self.stop.wait(0.5):
            pass
        self.go(self.pester, space, "h2")  # apart, since a source that is out of reach holds up each request for 10 s
        self.pester(space, "w2")

    def pester(self, space, source):
        w = next(w for w in self.saved if w["scope"] == space)
        while not self.stop.wait(0.8):
            e, out = self.call(self.peers["c4"], "fetch", "GET", "blob", scope=space, w=w["id"], source=source,
                               query={"blob": w["blobs"][0], "from": self.peers[source].card, "resource": w["resource"]})

    def eraser(self, author, by):
        """Writes two versions of a story. Then all of it is erased, or the first version, or someone tries who has no right."""
        rng, P, scope = self.rng("eraser", author), self.peers, self.ids[STORIES]
        while not self.stop.wait(rng.uniform(1, 4)):
            with self.lock:
                story = dict(id=len(self.stories), p=author, versions=[], erase=None, needle=None)
                self.stories.append(story)
            for n in 0, 1:
                where = dict(resource=story["resource"], base=story["versions"][0]["version"]) if n else dict(path=f"s{story['id']}")
                e, out = self.call(P[author], "tell", "PUT", "content", telling(story["id"], n), dict(where, scope=scope, timeout="3s"))
                if e["code"] not in (200, 202):
                    break
                story["resource"] = out["resource"]
                story["versions"].append(dict(version=out["version"], blobs=out["blobs"], saved=e["code"] == 200, t1=e["t1"]))
            if len(story["versions"]) < 2:
                continue
            e, chunks = self.call(P[author], "audit", "GET", "chunks", query=dict(scope=scope, resource=story["resource"], version=out["version"]))
            e0, first = self.call(P[author], "audit", "GET", "chunks", query=dict(scope=scope, resource=story["resource"], version=story["versions"][0]["version"]))
            if e["code"] != 200 or e0["code"] != 200:
                continue
            # A blob that is no chunk is a page, which lists chunks. The second version may reuse one, but not the last, which lists the first's ending.
            blobs, first, kept = story["versions"][0]["blobs"], {c["blob"] for c in first}, {c["blob"] for c in chunks}
            story["secret"] = [b for i, b in enumerate(blobs) if b in first - kept or not first & set(blobs[i:])]
            how, source = rng.choice(["all"] * 3 + ["first"] * 3 + ["no right"]), rng.choice(SPACES["A"][1])
            story["needle"] = self.needle(P[author], source, story["secret"][-1], story["resource"])
            others = [b for b in story["secret"] if b in first][::8] + [story["versions"][0]["blobs"][0], story["versions"][1]["blobs"][-1]] * (how == "all")
            story["needles"] = [self.needle(P[author], source, b, story["resource"]) for b in others if story["needle"]]
            if self.stop.wait(rng.uniform(0, 3)):
                return
            who = rng.choice([n for n in ("r1", "w1", "w2") if n != author]) if how == "no right" else by
            body = dict(doc=dict(scope=scope, resource=story["resource"]), timeout="3s", **dict(version=story["versions"][0]["version"]) if how == "first" else {})
            e, out = self.call(P[who], "erase", "POST", "erase", body, story=story["id"], how=how)
            e["confirmed"] = e["code"] == 200 and out["confirmed"]
            if e["code"] < 400:
                story["erase"] = e

    def read_story(self, p, story, n, op):
        asked, said = self.now(), self.status(p).get("spaces", {}).get("A", {}).get("state")  # a read by version never carries "as of"
        e, out = self.call(p, op, "GET", "content", story=story["id"], n=n, state=said, asked=asked,
                           query=dict(scope=self.ids[STORIES], resource=story["resource"], version=story["versions"][n]["version"]))
        e["same"], e["erased"] = out == telling(story["id"], n) if e["code"] == 200 else None, e["code"] == 404 and bool(out.get("erased"))
        return e

    def rereader(self, p):
        rng = self.rng("rereader", p.name)
        while not self.stop.wait(rng.expovariate(3)):
            if (pool := [x for x in self.stories[-rng.choice([6, 200]):] if len(x["versions"]) == 2]):
                self.read_story(p, rng.choice(pool), rng.randrange(2), "story")

    def doomed(self, story):
        """Which versions must go: the erasure was confirmed, or it was pending on a device that kept its disk."""
        e = story["erase"]
        stands = e and e["how"] != "no right" and (e["confirmed"] or e["code"] == 202 and self.peers[e["p"]].gen == e["gen"])
        return [] if not stands else [0, 1] if e["how"] == "all" else [0]

    def needle(self, p, source, blob, resource):
        """Sixteen bytes of a blob's ciphertext, to look for on the disks."""
        e, raw = self.call(p, "audit", "GET", "blob", query={"blob": blob, "from": self.peers[source].card, "resource": resource})
        return next((raw[i:i + 16].hex() for i in range(40, len(raw) - 16) if not set(raw[i:i + 16]) & {0, 10}), None) if e["code"] == 200 else None

    def on_disks(self, things):
        """Whose ciphertext is in the files of each home. `blobs` cannot tell: it lists only what the peer thinks that it may hold."""
        needles = {bytes.fromhex(n): x["id"] for x in things for n in [x.get("needle"), *x.get("needles", [])] if n}
        with open(f"{self.net.TMP}/needles", "wb") as f:
            f.write(b"\n".join(needles))
        grep = lambda p: subprocess.run(["grep", "-raohF", "-D", "skip", "-f", f.name, p.home], capture_output=True, env=dict(os.environ, LC_ALL="C")).stdout
        return {n: sorted({needles[x] for x in grep(p).split(b"\n") if x in needles}) for n, p in self.peers.items()}

    def chains(self, space):
        rng, P, admins = self.rng("chains", space), self.peers, ["o0", "ad"] if space == "A" else ["o1"]
        while not self.stop.is_set():
            s, by = rng.choice([space, space + "/g"]), rng.choice(admins)
            top = self.grant(by, P["c1"].card, s, rng.choice(["write", "write", "write", "admin"]) if by != "ad" else "write", can_share=True)
            self.stop.wait(rng.random())
            self.grant("c1", P["c2"].card, s, "write", can_share=True)
            self.stop.wait(rng.random())
            self.grant("c2", P["c3"].card, s, "read")
            if self.stop.wait(rng.uniform(1, 6)):
                return
            how = rng.choice(["top", "top", "top", "grant", "middle", "keep"])
            if how == "middle":
                self.revoke("c1", s, "c2", who=P["c2"].person)
            elif how == "keep":
                self.revoke(by, s, "c1", who=P["c1"].person, keep_invitees=True)
                self.stop.wait(2)
                self.revoke(admins[0], space, "c2", who=P["c2"].person)
            if how == "grant" and top:
                self.revoke(by, s, "c1", grant=top)
            else:
                self.revoke(rng.choice([by, admins[0]]), space, "c1", who=P["c1"].person)
            self.stop.wait(rng.uniform(2, 8))

    def trickle(self, by, scopes):
        rng = self.rng("trickle", by)
        while not self.stop.wait(rng.expovariate(1.5)):
            d, s = rng.choice(self.absent), rng.choice(scopes)
            if rng.random() < 0.55:
                self.grant(by, d["card"], s, rng.choice(["read", "write"]), quiet=True)
            else:
                self.revoke(by, s[0], "absent", who=d["person"])

    def devices(self):
        rng = self.rng("devices")
        for name in LINKED:
            p, parent = self.new(name), self.peers[rng.choice(["w1", "w2", "r1"])]
            request, e = p.json("device", "link")["request"], {"code": 0}
            while e["code"] != 200:
                if self.stop.wait(rng.uniform(1, 3)):
                    return
                e, out = self.call(parent, "link", "POST", "devices", {"request": request, "name": name}, to=name)
            p.json("device", "link", out["answer"])
            p.who, e = parent.name, {"code": 0}
            self.start(p)
            self.clients(p)
            if self.stop.wait(rng.uniform(10, 22)) or name == LINKED[-1]:
                return
            while e["code"] not in (200, 202) and not self.stop.wait(0.5):
                e, out = self.call(parent, "retire", "POST", "devices/retire", {"device": p.device, "reviewed": [self.ids[s] for s in SPACES]}, to=name)

    # ---- faults

    def plan(self):
        rng, plan, t, free = self.rng("faults"), [], 4, collections.defaultdict(float)
        if self.long:  # c4 and a writer are cut off, mostly with one host. The others get 7 s to confirm c4's removal.
            side = ["c4", "w2"] + ["h2"] * (rng.random() < 0.8) + [n for n in PEOPLE + LINKED if n not in ("o0", "o1", "c4", "w2") and rng.random() < 0.35]
            plan.append(dict(kind="partition", p=None, at=8, length=rng.uniform(90, 100), how=rng.choice(["drop", "reset", "silent"]), side=side))
            t, free["wires"] = 15, 8 + plan[0]["length"] + 1
        while t < self.seconds - 3:
            kind = rng.choice(["kill"] * 3 + ["stop"] * 3 + ["wipe"] * 2 + ["restore"] * 2 + ["full"] * 2 + ["partition"] * 3)
            name = rng.choice(HOSTS if rng.random() < 0.5 else PEOPLE[:-1])
            length = {"kill": rng.uniform(0, 10), "stop": rng.uniform(1, 20), "full": rng.uniform(5, 20), "partition": rng.uniform(3, 25)}.get(kind, rng.uniform(0, 3))
            uses = {"partition": ["wires"], "full": [name + " disk"], "kill": [name], "stop": [name]}.get(kind, [name, name + " disk", "destroy"])
            if any(free[u] > t for u in uses):
                t += 0.1
                continue
            f = dict(kind=kind, p=name, at=t, length=length)
            for u in uses:
                free[u] = t + length + (4 if u == "destroy" else 1)
            if kind == "partition":
                f.update(p=None, how=rng.choice(["drop", "reset", "silent"]), side=[name] if rng.random() < 0.3 else [n for n in NAMES if rng.random() < 0.4 or n == name])
            if kind == "restore":
                plan.append(dict(kind="copy", p=name, at=max(1, t - rng.uniform(8, 40)), length=0, copy=len(plan)))
                f["copy"] = plan[-1]["copy"]
            plan.append(f)
            t += rng.uniform(1, 4)
        return plan

    def recovered(self):
        """Whether all that was saved before the last destruction is on two disks again."""
        h3 = self.peers["h3"]  # C's only host: after losing its disk it needs its owner's, or `host release`
        if h3.gen and (h3.busy.locked() or not self.status(h3).get("spaces", {}).get("C", {}).get("serving")):
            return False
        held = [b for p in list(self.peers.values()) for t, gen, b in [p.blobs_seen] if gen == p.gen and t > self.destroyed_at and p.name != LIGHT]
        told = [v for x in list(self.stories) for v in x["versions"][1:] if v["saved"] and v["t1"] <= self.destroyed_at + 3 and not x["erase"]]
        return all(sum(w["blobs"][-1] in b for b in held) >= 2 for w in told + [w for w in list(self.saved) if w["t0"] <= self.destroyed_at])

    def export(self, p):
        for s in SPACES:
            e, out = self.call(p, "records", "GET", "records", query={"space": self.ids[s]})
            if e["code"] == 200:
                self.records[s].update(out.decode().split())

    def fault(self, f):
        if self.stop.wait(f["at"]):
            return
        kind, p = f["kind"], self.peers.get(f["p"])
        def begin():
            f.update(t0=self.now(), t1=1e9)
            self.faults.append(f)
        if kind == "partition":
            begin()
            self.wires.split(f["side"], f["how"])
            f["in_force"] = self.now()
            self.stop.wait(f["length"])
            self.wires.split([])
        elif kind == "full":
            disk = os.path.dirname(p.home)
            with p.disk:
                begin()
                while subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + 65536}", disk], capture_output=True).returncode:
                    pass
                with open(disk + "/ballast", "wb", 0) as ballast:
                    until = self.now() + f["length"]
                    while self.now() < until and not self.stop.is_set():
                        try:
                            ballast.write(bytes(4096))
                        except OSError:
                            time.sleep(0.2)
                subprocess.run(["mount", "-o", "remount,size=400m", disk], check=True)
                os.remove(disk + "/ballast")
        elif kind in ("wipe", "restore"):
            copy = f"{self.net.TMP}/copy{f.get('copy')}"
            with self.destroying:
                while not self.recovered():
                    if self.stop.wait(0.3):
                        return
                with p.disk, p.busy:
                    if self.stop.is_set() or kind == "restore" and not os.path.isdir(copy):
                        return
                    begin()
                    self.kill(p)
                    shutil.rmtree(p.home + "/store")
                    if kind == "restore":
                        shutil.copytree(copy, p.home + "/store")
                    p.gen, self.destroyed_at = p.gen + 1, self.now()
                    self.stop.wait(f["length"])
                    self.start(p)
        else:
            with p.busy:
                begin()
                if kind == "kill":
                    self.kill(p)
                    self.stop.wait(f["length"])
                    self.start(p)
                else:
                    p.signal(signal.SIGSTOP)
                    if kind == "copy":
                        time.sleep(0.1)
                        shutil.copytree(p.home + "/store", f"{self.net.TMP}/copy{f['copy']}")
                    self.stop.wait(f["length"])
                    f["t1"] = self.now()
                    p.signal(signal.SIGCONT)
                    return
        f["t1"] = self.now()

    def kill(self, p):
        if p.child.poll() is not None:
            self.faults.append(dict(kind="died", p=p.name, t0=self.now(), t1=self.now()))
        p.child.kill()
        p.child.wait()

    # ---- after healing

    def inexact(self, scope_of):
        """What is wrong with the peers' holdings, among the blobs whose scope is known."""
        for s in SPACES:
            self.export(self.peers[SPACES[s][0]])
        owners = {s: self.status(self.peers[SPACES[s][0]]).get("spaces", {}).get(s, {}).get("heads") for s in SPACES}
        rules, wrong = {s: Rules(self.records[s]) for s in SPACES}, []
        if any(rules[s].held(owners[s]) is None for s in SPACES):
            return ["an owner lacks its space, or its records still change"]
        retired = {e["to"] for e in self.events if e["op"] == "retire" and (e["code"] == 200 or e["code"] == 202 and self.peers[e["p"]].gen == e["gen"])}
        may = {(n, s): n not in retired and rules[s[0]].level(rules[s[0]].held(owners[s[0]]), self.ids[s], p.person, p.device)
               for n, p in self.peers.items() for s in SCOPES}
        held = {n: self.call(p, "holdings", "GET", "blobs")[1] or [] for n, p in self.peers.items()}
        exist = {b for w in self.saved for b in w["blobs"]} | {b for n in held for b in held[n] if may.get((n, scope_of.get(b)))}
        for x in self.stories:
            exist -= {b for v in x["versions"] for b in v["blobs"]} if 1 in self.doomed(x) else set(x["secret"]) if self.doomed(x) else set()
        for n, p in self.peers.items():
            want, have = {b for b in exist if may[n, scope_of[b]]}, {b for b in held[n] if b in scope_of}
            for word, blobs in ("lacks", want - have if n != LIGHT else set()), ("should not have", have - want):
                if blobs:
                    wrong.append(f"{n} {word} {dict(collections.Counter(scope_of[b] for b in blobs))}, such as {min(blobs)[:12]}")
                    self.example[wrong[-1]] = n, min(blobs)
            said = self.status(p).get("spaces", {})
            wrong += [f"{n} has other records of {s} than its owner" for s in SPACES
                      if any(may[n, x] for x in SCOPES if x[0] == s) and said.get(s, {}).get("heads") != owners[s]]
        self.may, self.unknown = may, {n: len(set(held[n]) - set(scope_of)) for n in held}
        return wrong

    def located(self, text, scope_of):
        """Adds to a finding whether its blob is on that peer's disk, which tells a wrong list from a wrong store. It excuses nothing."""
        name, blob = self.example.get(text, (None, None))
        resource = next((x["resource"] for x in self.writes + self.stories if any(blob in v.get("blobs", []) for v in x.get("versions", [x]))), None)
        if not resource:
            return text
        owner, hosts = SPACES[scope_of[blob][0]]
        needles = [self.needle(self.peers[owner], h, blob, resource) for h in hosts]
        return text + (f" (on the disks of {[n for n, ids in self.on_disks([dict(id=0, needles=needles)]).items() if ids]})" if any(needles) else "")

    def settle(self):
        healed, versions, paged = self.now(), {}, []
        scope_of = {b: w["scope"] for w in self.writes for b in w.get("blobs", [])}
        scope_of.update({b: STORIES for x in self.stories for v in x["versions"] for b in v["blobs"]})
        known = {w.get("version") for w in self.writes}
        def wait():
            while True:
                asked, wrong = self.now(), self.inexact(scope_of)
                if not wrong or asked > healed + HEAL:
                    return wrong, self.now() - healed
                time.sleep(0.5)
        wrong, took = wait()
        while True:
            asked, folders = self.now(), {n: self.scan(n) for n in FOLDERS}
            if all(f == folders["o0"] and self.typed.items() <= f.items() for f in folders.values()) or asked > healed + HEAL:
                break
            time.sleep(0.5)
        for s in SCOPES:  # the history, which also names the blobs of writes whose answer was lost
            owner, q = self.peers[SPACES[s[0]][0]], {"scope": self.ids[s]}
            listed = [self.call(owner, "audit", "GET", url, query=q | more)
                      for url, more in (("documents", {}), ("documents", {"deleted": "true"}), ("set-aside", {}))]
            for resource in {d["resource"] for e, out in listed if e["code"] == 200 for d in out or []}:
                e, out = self.call(owner, "audit", "GET", "history", query=dict(q, resource=resource))
                for v in out if e["code"] == 200 else []:
                    versions[v["version"]] = {k: v.get(k) for k in ("parents", "set_aside", "device", "locked", "action")}
                    if v["version"] not in known:
                        e, chunks = self.call(owner, "audit", "GET", "chunks", query=dict(q, resource=resource, version=v["version"]))
                        scope_of.update({c["blob"]: s for c in chunks} if e["code"] == 200 else {})
                        paged += [(s, resource)] * (e["code"] == 200 and len(chunks) > 16 and not any(v["version"] == y["version"] for x in self.stories for y in x["versions"]))
        for s, resource in paged:  # a long version whose answer was lost also has pages and padding, which `chunks` leaves out
            owner, hosts = self.peers[SPACES[s[0]][0]], SPACES[s[0]][1]
            for b in set(self.call(owner, "audit", "GET", "blobs")[1] or []) - set(scope_of):
                if self.call(owner, "audit", "GET", "blob", query={"blob": b, "from": self.peers[hosts[0]].card, "resource": resource})[0]["code"] == 200:
                    scope_of[b] = s
        if not wrong:
            again = self.now()
            wrong, more = wait()
            took = more if self.now() - again > 3 else took
        else:
            self.inexact(scope_of)  # counts the blobs of no version again, now that the history has named the others
        wrong = [self.located(text, scope_of) for text in wrong]
        for w in self.saved[:14] + self.rng("needles").sample(self.saved, min(400, len(self.saved))):
            w["needle"] = self.needle(self.peers[SPACES[w["scope"][0]][0]], SPACES[w["scope"][0]][1][0], w["blobs"][0], w["resource"])
        while True:
            asked, disks, kept = self.now(), self.on_disks(self.stories), self.on_disks(self.writes)
            if asked > healed + HEAL or not any(self.doomed(self.stories[i]) for ids in disks.values() for i in ids) and all(
                    getattr(self, "may", {}).get((n, self.writes[i]["scope"])) for n, ids in kept.items() for i in ids):
                break
            time.sleep(3)
        for w in self.writes:
            if "version" in w:
                e = self.get(self.peers[SPACES[w["scope"][0]][0]], w["scope"], w["path"], op="audit", resource=w["resource"], version=w["version"])
                w["read_back"] = e.get("intact") and e["w"] == w["id"] or e.get("msg", "other bytes")
        mine = [w for w in self.saved if standing(LIGHT, w["scope"]) >= 2]
        for w in [w for w in mine if w["p"] == LIGHT] + self.rng("light").sample(mine, min(200, len(mine))):
            e = self.get(self.peers[LIGHT], w["scope"], w["path"], op="audit", resource=w["resource"], version=w["version"])
            w["read_light"] = e.get("intact") and e["w"] == w["id"] or e.get("msg", "other bytes")
        for x in self.stories:
            x["doomed"] = self.doomed(x)
            for name in (n for n in PEOPLE if standing(n, STORIES) >= 2):
                for n in range(len(x["versions"])):
                    self.read_story(self.peers[name], x, n, "last story")
        while True:
            asked = self.now()
            lists = [self.ls(p, s, op="last ls") for s in SCOPES for n, p in self.peers.items() if getattr(self, "may", {}).get((n, s), 0) >= 2]
            view = lambda e: (e["code"], e.get("cold"), [h[:2] for h in e.get("hot", [])])
            differ = [f"{e['p']} on {e['scope']} ({e.get('msg', 'another list')})" for e in lists
                      if view(e) != view(next(o for o in lists if (o["p"], o["scope"]) == (SPACES[e["scope"][0]][0], e["scope"])))]
            if not differ or asked > healed + HEAL:
                break
            time.sleep(1)
        for p in self.peers.values():
            self.export(p)
        return dict(disks=disks, kept=kept, searched=asked, folders=folders, typed=self.typed, healed=healed, took=took, wrong=wrong, versions=versions, differ=differ, unknown=getattr(self, "unknown", {}),
                    may=[k for k, v in getattr(self, "may", {}).items() if v])

    def play(self):
        plan = self.plan()
        self.setup({f["p"] for f in plan if f["kind"] == "full"})
        began = self.now()
        for p in list(self.peers.values()):
            p.disk = threading.Lock()
            self.clients(p)
        for job in [(self.chains, "A"), (self.chains, "B"), (self.trickle, "o0", ["A", "A/g/s", "C"]), (self.trickle, "ad", ["A", "A/g"]),
                    (self.trickle, "o1", ["B", "B/g"]), (self.devices,), (self.leaver, "A"), (self.leaver, "B"),
                    (self.eraser, "w1", "w1"), (self.eraser, "w2", "o0"), (self.eraser, LIGHT, "ad")] + [(self.fault, f) for f in plan]:
            self.go(*job)
        for n in PEOPLE:
            if standing(n, STORIES) >= 2:
                self.go(self.rereader, self.peers[n])
        time.sleep(self.seconds)
        self.stop.set()
        for t in self.threads:
            t.join()
        self.faults += [dict(kind="died", p=n, t0=self.now(), t1=self.now()) for n, p in self.peers.items() if p.child.poll() is not None]
        end = self.settle()
        self.over.set()
        time.sleep(0.5)
        return dict(seed=self.seed, began=began, end=end, events=list(self.events), faults=self.faults, writes=self.writes, ids=self.ids, stories=self.stories,
                    records={s: sorted(r) for s, r in self.records.items()}, broken=self.broken,
                    peers={n: dict(person=p.person, device=p.device, who=p.who) for n, p in self.peers.items()})

    def close(self):
        self.stop.set()
        self.over.set()
        for p in list(self.peers.values()):
            p.child.kill()
            p.child.wait()
        for m in self.mounts:
            subprocess.run(["umount", "-l", m])


# ---------------------------------------------------------------- the verdict

class Judge:
    """Reads only the record. A set of writes is a bit mask.

    A finding is a VIOLATION, or a "limit": the property fails as worded, but no peer that held the write was
    in reach, or the status said so, and the docs allow that. Only violations fail the run.
    """

    def __init__(self, record):
        self.__dict__.update(record)
        self.events.sort(key=lambda e: e["t0"])
        self.rules = {s: Rules(lines) for s, lines in self.records.items()}
        self.cases, self.found = collections.Counter(), collections.defaultdict(list)
        self.by_version = {w["version"]: w for w in self.writes if "version" in w}
        for e in self.events:
            if e["op"] in ("get", "audit") and "version" in e:
                e["version"] = self.repeated(e["version"])
            elif e["op"] == "ls" and "hot" in e:
                e["hot"] = [(path, self.repeated(version), aside) for path, version, aside in e["hot"]]
        self.saved = {s: self.prefix((w["t1"], 1 << w["id"]) for w in self.writes if w["scope"] == s and w.get("state") in ("saved", "replicated"))
                      for s in SCOPES}
        self.cold = sum(1 << w["id"] for w in self.writes if w["path"] not in HOT)
        self.steady = sum(1 << w["id"] for w in self.writes if w["p"] not in LINKED and w["p"][0] != "c")  # no cut can set these aside
        self.of_scope = {s: sum(1 << w["id"] for w in self.writes if w["scope"] == s) for s in SCOPES}
        first = {}
        self.strays = sum(1 << w["id"] for w in self.writes if "resource" in w and first.setdefault((w["scope"], w["path"]), w["resource"]) != w["resource"])
        self.unleased = collections.defaultdict(list)
        for e in self.events:
            for s, x in e.get("spaces", {}).items():
                if not x["serving"]:
                    self.unleased[e["p"], s].append(e["t1"])
        self.retired, self.latest = {}, 0
        made = {}
        for e in self.events:
            if e.get("record"):
                made.setdefault(e["record"], e["t0"])
            if e["op"] == "retire":
                self.retired.setdefault(e["to"], e["t0"])
        self.made = made
        # A record whose answer was lost counts from the start, which only ever excuses.
        self.given = {s: self.prefix((made.get(r["id"], 0), r["bit"]) for r in R.r.values() if not r["bit"] & R.cut_mask) for s, R in self.rules.items()}
        self.cut = {s: self.prefix((made.get(r["id"], 0), r["bit"]) for r in R.cuts) for s, R in self.rules.items()}
        seen = collections.defaultdict(list)
        for e in self.events:
            shown = {s: x["heads"] for s, x in e.get("spaces", {}).items()}
            if e.get("heads") or e["op"] == "revoke" and e["record"]:
                shown[e["scope"][0]] = e.get("heads") or [e["record"]]
            for s, heads in shown.items():
                cuts = (self.rules[s].held(heads) or 0) & self.rules[s].cut_mask
                seen[e["p"], s, e["gen"]].append((e["t1"], cuts))
                seen[e["p"], s, None].append((e["t1"], cuts))
        self.seen = collections.defaultdict(lambda: ([], [0]), {k: self.prefix(v) for k, v in seen.items()})

    @staticmethod
    def prefix(pairs):
        times, masks = [], [0]
        for t, mask in sorted(pairs):
            if mask & ~masks[-1]:
                times.append(t)
                masks.append(masks[-1] | mask)
        return times, masks

    @staticmethod
    def at(prefix, t):
        return prefix[1][bisect.bisect_right(prefix[0], t)]

    def flag(self, kind, e, text, limit=False):
        self.found[limit, kind].append((e.get("p"), e.get("t0", 0), text))

    def level(self, name, s, held):
        return self.rules[s[0]].level(held, self.ids[s], self.peers[name]["person"], self.peers[name]["device"])

    def gen(self, name, t):
        return sum(f["p"] == name and f["kind"] in ("wipe", "restore") and f["t0"] <= t for f in self.faults)

    def during(self, name, a, b, *kinds):
        return [f for f in self.faults if f["p"] == name and f["kind"] in kinds and f["t0"] <= b and f["t1"] >= a]

    def down(self, name, a, b):
        return self.during(name, a, b, "kill", "stop", "copy", "wipe", "restore")

    def apart(self, p, q, a, b):
        return any((p in f["side"]) != (q in f["side"]) for f in self.during(None, a, b, "partition"))

    def holders(self, name, s, missing, a, b):
        """Standing members that held some of these writes at time a, and were running and in reach from a to b."""
        out = []
        for n in HOSTS + PEOPLE:
            times, masks = self.holding[n]
            i = bisect.bisect_right(times, a) - 1
            if n != name and standing(n, s) and i >= 0 and masks[i] & missing and not self.down(n, times[i], b) and not self.apart(n, name, a, b):
                out.append(n)
        return out

    def paused(self, names, s, a, b):
        """Whether each of these said, at some time from a to b, that it may not send to devices."""
        return all(any(a <= t <= b for t in self.unleased[n, s[0]]) for n in names)

    def on_most_hosts(self, s, t):
        """The writes to s that more than half of its hosts had at time t."""
        masks, hosts = [], SPACES[s[0]][1]
        for n in hosts:
            times, held = self.holding[n]
            i = bisect.bisect_right(times, t) - 1
            masks.append(held[i] if i >= 0 and not self.during(n, times[i], t, "wipe", "restore") else 0)
        return self.of_scope[s] & functools.reduce(int.__or__, (functools.reduce(int.__and__, c) for c in itertools.combinations(masks, len(hosts) // 2 + 1)))

    def holds(self, name, a, b):
        """What a peer listed both before a and after b."""
        times, masks = self.holding[name]
        i, j = bisect.bisect_right(times, a) - 1, bisect.bisect_right(times, b)
        return masks[i] & masks[j] if i >= 0 and j < len(masks) and not self.down(name, times[i], b) else 0

    def firm(self, e, s, said):
        """Whether this device has access that no cut, made anywhere so far, has touched."""
        name, R = e["p"], self.rules[s[0]]
        if name not in LINKED and standing(name, s):
            return standing(name, s)
        held = R.held(said and said["heads"])
        if held is None or self.retired.get(name, 1e9) <= e["t1"]:
            return 0
        return self.level(name, s, held | self.at(self.cut[s[0]], e["t1"]))

    def why(self, name, s, t, until, said):
        """The likely cause, which sorts findings and excuses none."""
        source = [x[:2] for x in (said or {}).get("peers", "").replace("in sync", "ok").split() if x.endswith("=ok")]
        return (" (its disk is or was just full)" if self.during(name, t - WELL, until, "full") else
                " (its peer's disk is or was just full)" if any(self.during(n, t - WELL, t, "full") for n in source) else
                " (just resumed)" if self.during(name, t - 1, t, "stop") else
                " (granted or linked during the run)" if name in LINKED or not standing(name, s) else "")

    def story(self, w):
        return f"write {w['id']} ({w['scope']}:{w['path']} by {w['p']}, {w.get('state')} at {w['t1']:.1f})"

    def answers(self):
        first = {}
        for e in self.events:
            if e["op"] not in ("can", "who", "graph") or e["code"] != 200:
                continue
            s, R, heads = e["scope"], self.rules[e["scope"][0]], e.get("heads")
            if not heads:
                a, b = e["around"]
                heads = a and b and a["heads"] == b["heads"] and a["heads"]
            if not heads or (R.held(heads) or 0) & R.void_mask and e["t0"] < self.end["healed"]:  # it may not have had the votes yet (K13)
                continue
            key = (tuple(sorted(heads)), s, e.get("person"))
            mine = e["level"] if e["op"] == "can" else e["access"]
            other = first.setdefault(key, (e["p"], mine))
            self.cases["same answers: two peers, one question"] += other[0] != e["p"]
            if other[1] != mine:
                self.flag("same records, other answers", e, f"{e['op']} {s}: {mine}, but {other}")
            held = R.held(heads)
            if held is None:
                self.cases["(answers from records that were later destroyed)"] += 1
                continue
            self.cases["same answers: against the model"] += 1
            model = R.people(held, self.ids[s])
            want = model.get(e["person"], 0) if e["op"] == "can" else {p[:12]: l for p, l in model.items()}
            if mine != want or e["op"] == "can" and e["allowed"] != (want >= e["asked"]):
                self.flag("an answer differs from the rules", e, f"{e['op']} {s}: {mine}, but the rules give {want}")
            shown = {self.ids[x] for x in SCOPES if x == s[0] or x[0] == s[0] and self.level(e["p"], x, held)}  # nothing of a closed group
            above = {a for x in shown for a in R.up(x, "scope")}  # but its admins, who read the open groups inside it
            if e["op"] == "graph" and e["live"] != sorted(g["id"][:12] for g in R.grants if R.live(g, held) and g["scope"] in (above if g["level"] == 4 else shown)):
                self.flag("an answer differs from the rules", e, f"the live grants of {s}")
            self.cases["records never go back"] += 1
            if self.at(self.seen[e["p"], s[0], e["gen"]], e["t0"]) & ~held:
                self.flag("a revocation was forgotten, with no store lost", e, f"{e['op']} {s}")
            elif (lost := self.at(self.seen[e["p"], s[0], None], e["t0"]) & ~held):
                began = self.began_life[e["p"], e["life"]]
                knew = [n for n in HOSTS + PEOPLE if n != e["p"] and any(standing(n, x) for x in SCOPES if x[0] == s[0])
                        and self.at(self.seen[n, s[0], self.gen(n, began)], began) & lost
                        and not self.down(n, began, e["t1"]) and not self.apart(n, e["p"], began, e["t1"])]
                hosts = [n for n in knew if n in HOSTS]
                self.flag("after losing its store, answers without a revocation it had shown" + ("" if hosts else " (no host that knew in reach)"), e,
                          f"{e['op']} {s}, {bin(lost).count('1')} cuts short, status {self.said(e)}; known to {knew}", not hosts)

    @staticmethod
    def said(e):
        return "/".join(x["state"] if x else "-" for x in e.get("around", []))

    def receipt(self, e, w, done):
        name, s = e["p"], w["scope"]
        if w["p"] == name or (name, w["id"], e["op"] == "blobs") in done and e["op"] != "fetch":
            return
        done.add((name, w["id"], e["op"] == "blobs"))
        need, given = 1 if e["op"] in ("blobs", "fetch") else 2, self.at(self.given[s[0]], e["t1"])
        self.cases["receipts: ever permitted"] += 1
        if self.level(name, s, given) < need:
            return self.flag("received by a device that was never permitted", e, f"{e['op']} gave {self.story(w)}")
        if name not in LINKED and standing(name, s):
            return
        self.cases["receipts: by devices that get revoked"] += 1
        for gen, forgot in (w["gen"], ""), (None, ", before it lost its store"):
            if self.level(name, s, given | self.at(self.seen[w["p"], s[0], gen], w["t0"])) < need:
                return self.flag("received though its author had seen the revocation" + forgot, e, f"{e['op']} gave {self.story(w)}")

    def secrecy(self):
        owner = {b: w for w in self.writes for b in w.get("blobs", [])}
        self.holding, self.began_life, done = collections.defaultdict(lambda: ([], [])), {}, set()
        count, mask = collections.defaultdict(collections.Counter), collections.Counter()
        for e in self.events:
            name, s = e["p"], e.get("scope")
            if e["code"]:
                self.began_life.setdefault((name, e["life"]), e["t0"])
            if e.get("intact") is not None:
                self.cases["intact bytes"] += 1
                if e["intact"] and e["op"] != "fetch" and e["version"] not in self.by_version and self.strays >> e["w"] & 1:
                    self.flag("a second document at a path was written over the first", e, f"{s}:{e.get('path')}")
                elif not e["intact"] or e["op"] != "fetch" and self.writes[e["w"]].get("version", e["version"]) != e["version"]:
                    self.flag("other bytes than were written", e, f"{e['op']} {s}:{e.get('path')}")
                    continue
            if e["op"] in ("get", "ls", "fetch") and e["code"]:
                given = self.at(self.given[s[0]], e["t1"])
                sender = e.get("source", name)
                for gen, forgot in (self.gen(sender, e["t1"]), ""), (None, ", before it lost its store"):
                    if self.level(name, s, given | self.at(self.seen[sender, s[0], gen], e["t0"])) < (1 if e["op"] == "fetch" else 2):
                        self.cases["asks that had to be refused" if not self.level(name, s, given) else "asks after a revocation was seen"] += 1
                        if e["code"] == 200 and (e["op"] != "ls" or e["hot"] or e["cold"] != "0x0"):
                            self.flag("served by a peer that had seen the revocation" + forgot, e, f"{e['op']} {s} from {sender}, status {self.said(e)}")
                        break
            if e["code"] != 200:
                continue
            got = []
            if e["op"] == "blobs":
                for step, blobs in (1, e["new"]), (-1, e["gone"]):
                    for w in filter(None, map(owner.get, blobs)):
                        count[name][w["id"]] += step
                        whole = count[name][w["id"]] == len(set(w["blobs"]))
                        mask[name] = mask[name] & ~(1 << w["id"]) | whole << w["id"]
                        got += [w] * (step > 0)
                e["mask"] = mask[name]
                self.holding[name][0].append(e["t1"])
                self.holding[name][1].append(mask[name])
            elif e["op"] in ("get", "fetch"):
                got = [self.writes[e["w"]]]
            elif e["op"] == "ls":
                cold = int(e["cold"], 16)
                got = [self.writes[i] for i in bits(cold & ~mask[name, "ls"])] + [self.by_version[h[1]] for h in e["hot"] if h[1] in self.by_version]
                mask[name, "ls"] |= cold
            for w in got:
                self.receipt(e, w, done)

    def in_sync(self):
        for e in self.events:
            for space, said in (e.get("said") or {}).items():
                if said["state"] != "in sync" or said["removed"]:
                    continue
                name, t = e["p"], e["said_at"]
                if e["was_light"] and (name == LIGHT or self.during(name, t - WELL, t, "full")):  # it says so, and is judged by its answers
                    continue
                for s in SCOPES:
                    if s[0] != space or not self.firm(e, s, said):
                        continue
                    self.cases['"in sync" against the blobs held'] += 1
                    if (owed := self.on_most_hosts(s, t - WELL) & ~e["mask"]):
                        self.flag('"in sync" without what most hosts had 10 s before' + self.why(name, s, t, e["t1"], said), e,
                                  f"{s} lacks {bin(owed).count('1')}, such as {self.story(self.writes[next(bits(owed))])}; peers: {said['peers']}")
                    missing = self.at(self.saved[s], t - WELL) & ~e["mask"]
                    if not missing:
                        continue
                    near = self.holders(name, s, missing, t - WELL, e["t1"])
                    text = f"{s} lacks {bin(missing).count('1')}, such as {self.story(self.writes[next(bits(missing))])}; held by {near}; peers: {said['peers']}"
                    alone = all(self.apart(n, name, x, x) or self.down(n, x, x) for n in self.peers if n != name for x in (t - WELL, t - WELL / 2, t))
                    why = self.why(name, s, t, e["t1"], said)
                    if near and SPACES[space][1] == [name] and self.during(name, t - WELL, t, "full"):
                        self.flag('"in sync" without old saved writes, on a space\'s only host whose disk is full', e, text, True)
                    elif near and SPACES[space][1] == [name] and self.down(name, t - 2, t):  # by lease.md it is a majority, and has heard of nothing yet
                        self.flag('"in sync" without old saved writes, on a space\'s only host just after its start', e, text, True)
                    elif near:
                        self.flag(f'"in sync" without old saved writes that were in reach{why}', e, text)
                    elif alone:
                        self.flag('"in sync" though long cut off from everyone', e, text)
                    else:
                        self.flag('"in sync" without old saved writes whose holders were away', e, text, True)

    def repeated(self, version):
        """The version whose bytes one must have. Peers join heads unasked, and random bytes never merge, so a join repeats its first parent."""
        while (v := self.end["versions"].get(version, {})).get("action") in ("merged", "conflicted") and len(v["parents"] or []) > 1 and version not in self.by_version:
            version = v["parents"][0]
        return version

    def ancestors(self, version):
        out, todo = set(), [version]
        while todo:
            for v in self.end["versions"].get(todo.pop(), {}).get("parents") or []:
                if v not in out:
                    out.add(v)
                    todo.append(v)
        return out

    def reads(self):
        """Short answers, monotonic reads and read-your-writes."""
        ancestors = functools.cache(self.ancestors)
        shown, lists = collections.defaultdict(list), collections.defaultdict(list)  # what each device has shown or written
        hot = {s: {path: sum(1 << w["id"] for w in self.writes if (w["scope"], w["path"]) == (s, path)) for path in HOT} for s in SCOPES}
        for e in sorted(self.events, key=lambda e: e["t1"]):
            name, s = e["p"], e.get("scope")
            if e["op"] in ("put", "get", "ls") and e["code"] in (200, 202):
                versions = [h[:2] for h in e["hot"]] if e["op"] == "ls" else [(e["path"], self.writes[e["w"]].get("version") or e.get("version"))]
                for path, v in versions:
                    if path in HOT:
                        shown[name, s, path].append((e["t1"], v, e["life"], e["gen"], e["op"]))
                cold = int(e["cold"], 16) if e["op"] == "ls" else 1 << e["w"] & self.cold
                for key in None, ("life", e["life"]), ("gen", e["gen"]):
                    lists[name, s, key].append((e["t1"], cold))
        lists = collections.defaultdict(lambda: ([], [0]), {k: self.prefix(v) for k, v in lists.items()})
        for e in self.events:
            if e["op"] not in ("get", "ls", "can", "who") or "around" not in e or e["code"] not in (200, 403, 404):
                continue
            name, s, t = e["p"], e["scope"], e["t0"]
            began = self.began_life[name, e["life"]]
            level = self.firm(e, s, e["around"][0])
            if level < (1 if e["op"] in ("can", "who") else 2):
                continue
            if e["op"] in ("can", "who"):
                if name not in LINKED and standing(name, s):
                    self.cases["standing members are known"] += 1
                    members = [self.peers[n]["person"] for n in HOSTS + PEOPLE if standing(n, s)]
                    if (e["code"] != 200 or e["op"] == "who" and any(p[:12] not in e["access"] for p in members)
                            or e["op"] == "can" and e["person"] in members and not e["level"]):
                        near = self.holders(name, s, -1, t - WELL, e["t1"])
                        self.flag("a standing member is denied" + ("" if near else " (no holder in reach)"), e,
                                  f"{e['op']} {s} gave {e['code']} {e.get('msg', '')}; status {self.said(e)}; in reach {near}", not near)
                continue
            if e["op"] == "ls":
                paths = dict.fromkeys(HOT) | {h[0]: h[1] for h in e.get("hot", []) if h[0] in HOT}
                absent = self.cold & ~int(e.get("cold", "0"), 16)
            else:
                paths = {e["path"]: e.get("version")} if e["path"] in HOT else {}
                absent = 0 if paths or e["code"] == 200 else 1 << int(e["path"][2:])
            absent &= self.steady
            old = self.at(self.saved[s], t - WELL) & self.steady
            short, back = absent & old, {key[0]: absent & self.at(lists[name, s, key], t) for key in (("life", e["life"]), ("gen", e["gen"]))}
            back["any"] = absent & self.at(lists[name, s, None], t)
            for path, v in paths.items():
                behind = lambda other: v is None or v in ancestors(other)
                newest = (old & hot[s][path]).bit_length() - 1
                if newest >= 0 and behind(self.writes[newest]["version"]):
                    short |= 1 << newest
                past = shown[name, s, path]
                i = bisect.bisect_left(past, (t,))
                earlier = past[max(0, i - 4):i] + [x for x in past[:i] if x[2] != e["life"]][-4:]
                for _, other, life, gen, _ in earlier:
                    w = self.by_version.get(other)
                    if w and self.steady >> w["id"] & 1 and behind(other):
                        for key, same in ("life", life == e["life"]), ("gen", gen == e["gen"]), ("any", True):
                            back[key] |= same << w["id"]
            self.cases["reads: short, or back in time"] += 1
            kind = 'answers "as of"' if "as_of" in e else "answers given as current"
            self.cases[kind] += 1
            owed = self.on_most_hosts(s, min(t, e.get("as_of", t)) - WELL) & self.steady
            dishonest = absent & owed
            for path, v in paths.items():
                newest = (owed & hot[s][path]).bit_length() - 1
                if newest >= 0 and (v is None or v in ancestors(self.writes[newest].get("version"))):
                    dishonest |= 1 << newest
            sure = all(x and x["state"] == "in sync" for x in e["around"])
            def tell(kind, mask, near, limit=False):
                self.flag(kind, e, f"{e['op']} {s}{':' + e['path'] if 'path' in e else ''} gave {e['code']} {e.get('msg', '')} after {e['t1'] - t:.1f} s, "
                          f"{t - began:.1f} s after its start, without {bin(mask).count('1')}, such as {self.story(self.writes[next(bits(mask))])}; "
                          f"status {self.said(e)}; held by {near}; "
                          + (f"as of {e['as_of']:.1f} ({e['stale']})" if "as_of" in e else "given as current"), limit)
            if dishonest:
                tell(f"{kind} lack what most hosts had 10 s before" + self.why(name, s, t, e["t1"], e["around"][0]), dishonest, "most hosts")
            regranted = name[0] == "c"  # these erase what they lose, so only shortness is judged
            if back["life"] and not regranted:
                tell("went back in time while running", back["life"], "itself")
            elif (own := sum(1 << i for i in bits(back["gen"]) if "version" in self.writes[i]
                             and (self.writes[i]["p"], self.writes[i]["gen"]) == (name, e["gen"]))) and not regranted:
                tell("a restart lost its own durable write", own, "itself")
            elif (gone := back["any"] & self.at(self.saved[s], t)) and not regranted:
                near = self.holders(name, s, gone, began, e["t1"])
                if near and "as_of" in e and (t - began < 2 or self.paused(near, s, began, e["t1"])):
                    tell('went back in time after a restart, "as of", at once or while no holder in reach had a lease', gone, near, True)
                elif near:
                    tell("went back in time after a restart, with a holder in reach" + self.why(name, s, t, e["t1"], e["around"][1]), gone, near)
                else:
                    tell(f"went back in time after a restart, while the holders were away (status {'IN SYNC' if sure else 'not in sync'})", gone, near, True)
            elif short & (here := self.holds(name, t, e["t1"])):
                tell(f"a short answer, though the device holds the write (status {'IN SYNC' if sure else 'not in sync'})", short & here, "itself")
            elif short:
                near = self.holders(name, s, short, t - WELL, e["t1"])
                why = self.why(name, s, t, e["t1"], e["around"][0])
                if near and "as_of" in e and self.paused(near, s, t - WELL, e["t1"]):
                    tell('a short answer "as of", while no holder in reach had a lease', short, near, True)
                elif near and e.get("stale", "").startswith("too few") and self.during(name, t - WELL, t, "full"):
                    # It could store nothing, and lease.md has a peer with too few hosts answer "as of". The date is judged above.
                    tell('a short answer "as of", with too few hosts in reach and its own disk full', short, near, True)
                elif near:
                    tell(f"a short answer, with holders in reach and status {'IN SYNC' if sure else 'not in sync'}{why}", short, near)
                else:
                    tell(f"a short answer while the holders were away (status {'IN SYNC' if sure else 'not in sync'})", short, near, True)

    def lease(self):
        """A confirmed cut is on most hosts, and holds everywhere 60 s later. Nobody sends to a device without a lease."""
        sure, statuses = collections.defaultdict(list), collections.defaultdict(list)
        for e in self.events:
            if e["p"] in HOSTS and e.get("spaces"):
                statuses[e["p"]].append(e)
        for s, R in self.rules.items():
            hosts = SPACES[s][1]
            for c in R.cuts:  # confirmed once most hosts have shown it, or when its maker was told so
                shown = sorted(next((t for t, m in zip(self.seen[h, s, None][0], self.seen[h, s, None][1][1:]) if m & c["bit"]), 1e9) for h in hosts)
                sure[s].append((shown[len(hosts) // 2], c["bit"]))
        for e in self.events:
            if e["op"] == "revoke" and e["record"]:
                s = e["scope"][0]
                R, hosts = self.rules[s], SPACES[s][1]
                self.cases["revocations: confirmed" if e["code"] == 200 else "revocations: pending"] += 1
                if (e["code"] == 200) != e["confirmed"]:
                    self.flag("an unconfirmed revocation was answered with 200", e, e["record"][:12])
                if e["confirmed"] and e["record"] in R.r and R.r[e["record"]]["void"]:
                    self.flag("a confirmed revocation is void", e, e["record"][:12])
                elif e["confirmed"] and e["record"] in R.r:
                    sure[s].append((e["t1"], R.r[e["record"]]["bit"]))
                    after = [next((x for x in statuses[h] if x["t0"] > e["t1"]), None) for h in hosts]
                    lack = [x["p"] for x in after if x and x["gen"] == self.gen(x["p"], e["t0"] - 5) and s in x["spaces"]
                            and not (R.held(x["spaces"][s]["heads"]) or R.all) & R.r[e["record"]]["bit"]]
                    if 2 * len(lack) >= len(hosts):
                        self.flag("a confirmed revocation is not on most hosts", e, f"{e['record'][:12]} is not on {lack}")
        sure, owner, before = {s: self.prefix(sure[s]) for s in SPACES}, {b: w for w in self.writes for b in w.get("blobs", [])}, {}
        for e in self.events:
            name, sent = e["p"], []
            if e["op"] == "fetch" and e["code"]:
                sent = [(self.writes[e["w"]], e["t0"], e["code"] == 200)]
            elif e["op"] == "blobs" and e["code"] == 200:
                last, before[name] = before.get(name), e
                if last and last["gen"] == e["gen"]:  # the earliest that it can have been sent
                    # What came during a pause waits in the socket, and can be stored just after the first poll that follows it.
                    since = min([last["t0"]] + [f["t0"] for f in self.during(name, last["t0"] - 1, last["t0"], "stop")])
                    sent = [(w, max(since, w["t0"]), True) for w in filter(None, map(owner.get, e["new"])) if w["p"] != name]
            for w, t, got in sent if name not in HOSTS else []:
                s, text = w["scope"], f"{e['op']} gave {self.story(w)}" + f" from {e.get('source')}" * ("source" in e)
                given = self.at(self.given[s[0]], e["t1"])
                if self.level(name, s, given) and not self.level(name, s, given | self.at(sure[s[0]], t - LEASE)):
                    self.cases["asks over 60 s after a confirmed cut"] += 1
                    if "source" in e and self.level(name, s, given | self.at(self.seen[e["source"], s[0], None], e["t1"])):
                        self.cases["asks over 60 s after a confirmed cut, of a peer that had not seen it"] += 1
                    if got:
                        self.flag("sent to a removed device over 60 s after its cut was confirmed", e, text)
                for f in self.during(None, t, t, "partition"):
                    hosts = SPACES[s[0]][1]
                    if e["t1"] < f["t1"] - 0.5 and 2 * sum((h in f["side"]) == (name in f["side"]) for h in hosts) <= len(hosts):
                        if got:
                            self.latest = max(self.latest, t - f["in_force"])
                        if t > f["in_force"] + LEASE:
                            self.cases["asks on the side with no lease"] += 1
                            if got:
                                self.flag("sent to a device over 60 s after losing most hosts", e, text)

    def two_disks(self):
        """A saved write is on another peer. A light device drops its own work only once two hosts have it."""
        polls = collections.defaultdict(list)
        for e in self.events:
            if "mask" in e:
                polls[e["p"]].append(e)
        starts = {n: [e["t0"] for e in es] for n, es in polls.items()}
        ever = {n: list(itertools.accumulate((e["mask"] for e in es), int.__or__)) for n, es in polls.items()}
        def may_have(n, w, t):
            i = bisect.bisect_right(starts[n], t)
            return i == len(starts[n]) or ever[n][i] >> w["id"] & 1 or polls[n][i]["gen"] != self.gen(n, w["t0"] - 5)
        for w in self.writes:
            if w.get("state") in ("saved", "replicated"):
                self.cases["saved writes looked for on a second disk"] += 1
                if not any(may_have(n, w, w["t1"]) for n in polls if n != w["p"] and (n not in HOSTS or n in SPACES[w["scope"][0]][1]) and n != "x"):
                    self.flag("a saved write was on no other peer", w, self.story(w))
        for last, e in zip(polls[LIGHT], polls[LIGHT][1:]):
            for w in (self.writes[i] for i in bits(last["mask"] & ~e["mask"]) if last["gen"] == e["gen"]):
                self.cases["light: writes dropped"] += 1
                if (w["p"], w["gen"]) == (LIGHT, e["gen"]):
                    self.cases["light: own writes dropped"] += 1
                    if sum(bool(may_have(h, w, e["t1"])) for h in SPACES[w["scope"][0]][1]) < 2:
                        self.flag("a light device dropped its own work before two hosts had it", e, self.story(w))
        for w in self.writes:
            if "read_light" in w:
                self.cases["light: saved writes read back"] += 1
                if w["read_light"] is not True and w["read_back"] is True:
                    self.flag("a light device cannot read a saved write after healing", w, f"{self.story(w)}: {w['read_light']}")
        for e in self.events:
            if e.get("light") and e["p"] == LIGHT:
                self.cases["light: within its budget and 20 MB"] += 1
                if e["light"]["held"] > BUDGET + 20e6:
                    self.flag("a light device is more than 20 MB over its budget", e, str(e["light"]), True)

    def erasing(self):
        told, met = {b: x for x in self.stories for v in x["versions"] for b in v["blobs"]}, {}
        polls, listed = collections.defaultdict(list), collections.defaultdict(set)
        for e in self.events:
            if e["op"] == "blobs" and e["code"] == 200:
                new = {b for b in e["new"] if b in told}
                listed[e["p"]] = (listed[e["p"]] | new) - set(e["gone"])
                polls[e["p"]].append((e, listed[e["p"]]))
                if new and not self.level(e["p"], STORIES, self.at(self.given["A"], e["t1"])):
                    self.flag("received by a device that was never permitted", e, "a story")
            if e["op"] == "erase" and e["how"] == "no right" and e["code"]:
                self.cases["erasures with no right"] += 1
                if e["code"] < 400:
                    self.flag("an erasure with no right was not refused", e, f"story {e['story']} gave {e['code']}")
            if e["op"] not in ("story", "last story") or not e["code"]:
                continue
            x, last = self.stories[e["story"]], e["op"] == "last story"
            order, v = x["erase"], x["versions"][e["n"]]
            aimed = order and order["how"] != "no right" and (order["how"] == "all" or e["n"] == 0)
            text = f"story {x['id']} by {x['p']}, version {e['n']}, gave {e['code']} {e.get('msg', '')[-70:]}; " + (
                f"{order['p']} erased {order['how']} at {order['t0']:.1f}-{order['t1']:.1f} ({order['code']})" if order else "not erased")
            self.cases["erasing: reads of erased versions" if aimed and e["t0"] > order["t1"] else "erasing: reads of other versions"] += 1
            if e["same"] is False:
                self.flag("other bytes than were written", e, text)
            if not aimed:
                if e["erased"] or last and v["saved"] and e["code"] != 200:
                    self.flag("a saved version that nobody erased cannot be read", e, text)
            elif e["code"] == 200:
                if last and e["n"] in x["doomed"]:
                    self.flag("an erased version is readable after healing", e, text)
                elif order["code"] and (e["p"], e["gen"]) == (order["p"], order["gen"]) and e["t0"] > order["t1"]:
                    self.flag("the eraser reads what it erased", e, text)
                elif order["confirmed"] and e["state"] == "in sync" and e["asked"] > order["t1"] + WELL:
                    self.flag('an erased version is readable on a device that is "in sync" 10 s after the confirmation', e, text)
                elif met.get((e["p"], e["gen"], x["id"], e["n"]), 1e9) < e["t0"]:
                    self.flag("an erased version came back", e, text)
            elif e["erased"]:
                met.setdefault((e["p"], e["gen"], x["id"], e["n"]), e["t1"])
        may = {n for n, s in self.end["may"] if s == STORIES}
        for x in self.stories:
            order = x["erase"]
            if order and order["confirmed"]:
                self.cases["erasures: confirmed"] += 1
                after = [next(((e, held) for e, held in polls[h] if e["t0"] > order["t1"]), None) for h in SPACES["A"][1]]
                still = [e["p"] for e, held in filter(None, after) if e["gen"] == self.gen(e["p"], order["t0"] - 5) and held & set(x["secret"])]
                if len(still) >= 2:
                    self.flag("a confirmed erasure is not carried out on most hosts", order, f"story {x['id']} is on {still}")
            elif x["doomed"]:
                self.cases["erasures: pending, and owed at the end"] += 1
            has = [n for n, ids in self.end["disks"].items() if x["id"] in ids]
            if x["needle"] and x["doomed"]:
                self.cases["erasing: ciphertext looked for on every disk"] += 1
                if has:
                    self.flag(f"erased ciphertext is on a disk {HEAL} s after healing" + " (former members only)" * (not may & set(has)),
                              order, f"story {x['id']} ({order['how']}, {order['code']}) on {has}")
            elif x["needle"] and not order:
                self.cases["erasing: the search finds ciphertext that was not erased"] += bool(has)

    def folders(self):
        last, number = {}, lambda text: int(text.split()[1])
        typed = {text for e in self.events if e["op"] == "save" for text in e["changes"].values()}
        for e in self.events:
            for file, text in e.get("changes", {}).items():
                self.cases["folder files seen"] += 1
                old = last.get((e["p"], file))
                if "(conflict" in file:
                    self.flag("a folder has a conflict copy of a file with one author", e, f"{file}: {text!r}", True)
                elif text is not None and (text not in typed or not text.startswith(file)):
                    self.flag("a folder has bytes that nobody saved", e, f"{file}: {text!r}")
                elif old and (text is None or number(text) < number(old)):
                    self.flag("a folder's file went back in time", e, f"{file}: {old!r} became {text!r}")
                last[e["p"], file] = text if text in typed else None
        for name, files in self.end["folders"].items():
            want = self.end["folders"]["o0"] | self.end["typed"]
            for file in sorted(k for k in want | files if files.get(k) != want.get(k)):
                self.flag(f"a folder lacks the last save {HEAL} s after healing", {"p": name, "t0": self.end["healed"]},
                          f"{file} is {files.get(file)!r}, not {want.get(file)!r}")

    def unvouched(self, w):
        """What befell the hosts that could have saved a write, by the time that they showed its author's cut. It sorts findings and excuses none."""
        s, causes = w["scope"][0], set()
        for h in (h for h in SPACES[s][1] if not self.apart(h, w["p"], w["t1"], w["t1"])):
            times, masks = self.seen[h, s, None]
            given = self.at(self.given[s], w["t1"])
            heard = next((t for t, m in zip(times, masks[1:]) if t > w["t1"] and self.level(w["p"], w["scope"], given | m) < 3), self.end["healed"])
            causes |= {"lost its store first"} if self.during(h, w["t1"], heard, "wipe", "restore") else {"was full when the cut came"} if self.during(h, heard - 1, heard, "full") else set()
        return f" (its host {' or '.join(sorted(causes))})" if causes else ""

    def ending(self):
        end, at = self.end, {"t0": self.end["healed"]}
        may = {tuple(k) for k in end["may"]}
        for w in self.writes:
            saved = w.get("state") in ("saved", "replicated")
            if saved or "version" in w and self.steady >> w["id"] & 1 and self.gen(w["p"], 1e9) == w["gen"]:
                self.cases["saved writes read back" if saved else "local writes read back"] += 1
                if w["read_back"] is not True:
                    self.flag(f"a {'saved' if saved else 'local'} write was lost", w, f"{self.story(w)}: {w['read_back']}")
                elif self.steady >> w["id"] & 1 and end["versions"].get(w["version"], {"set_aside": 1})["set_aside"]:
                    self.flag("a standing writer's version is set aside or unlisted", w, self.story(w))
                elif saved and end["versions"].get(w["version"], {"set_aside": 1})["set_aside"]:
                    s, t = w["scope"][0], w["t1"] + 0.5  # lease.md: it stays only if it is known to be from before the cut
                    late = self.retired.get(w["p"], 1e9) <= t or self.level(w["p"], w["scope"], self.at(self.given[s], w["t0"] - 2) | self.at(self.cut[s], t)) < 3
                    cause = "" if late else self.unvouched(w)
                    self.flag("a write that was saved as or after its author was cut is set aside" if late else
                              "a write that was saved before its author's removal is set aside" + cause, w, self.story(w), late)
        listed = functools.reduce(int.__or__, (int(e["cold"], 16) for e in self.events if e["op"] == "last ls" and e["code"] == 200), 0)
        for w in self.writes:
            if w.get("state") == "pending" and not self.during(w["p"], w["t0"], w["t1"], "full"):
                self.flag('a put returned 202 with the state "pending", though its disk had room', w, self.story(w))
            if w["code"] >= 400 and listed >> w["id"] & 1:
                self.flag("a put that failed took effect", w, f"{self.story(w)} got {w['code']}")
        documents = collections.defaultdict(set)
        for w in self.writes:
            if "resource" in w and w["resource"] not in (known := documents[w["scope"], w["path"]]):
                if known:
                    self.flag("a put to an existing path made a second document", w, self.story(w), True)
                known.add(w["resource"])
        for e in self.events:
            if e["op"] == "revoke" and e["record"] and self.gen(e["p"], 1e9) == e["gen"] and e["p"][0] != "c":
                self.cases["revocations that reached everyone"] += 1
                R = self.rules[e["scope"][0]]
                heads = next(x["spaces"][e["scope"][0]]["heads"] for x in reversed(self.events) if x["p"] == SPACES[e["scope"][0]][0] and x.get("spaces"))
                if e["record"] not in R.r or not R.r[e["record"]]["bit"] & (R.held(heads) or 0):
                    self.flag("a revocation was lost", e, e["record"][:12])
        self.cases["exact holdings (device and scope)"] += len(self.peers) * len(SCOPES)
        for text in end["wrong"]:
            self.flag(f"holdings not exact {HEAL} s after healing", at, text)
        for name, ids in end["kept"].items():
            self.cases["ciphertext found on a permitted disk"] += sum((name, self.writes[i]["scope"]) in may for i in ids)
            if may and (extra := [self.writes[i] for i in ids if (name, self.writes[i]["scope"]) not in may]):
                self.flag(f"ciphertext that a peer may not hold is on its disk {HEAL} s after healing", dict(at, p=name),
                          f"{len(extra)} of the sample, such as {self.story(extra[0])}")
        for text in end["differ"]:
            self.flag(f"lists differ {HEAL} s after healing", at, text)
        for name, n in end["unknown"].items():
            if n:
                self.flag("blobs of no version are listed", at, f"{name} has {n}")
        for n, s in ((n, s) for n in HOSTS + PEOPLE for s in SCOPES if may and standing(n, s) and (n, s) not in may):
            self.flag("a standing member lost access", at, f"{n} on {s}")
        for f in self.faults:
            if f["kind"] in ("died", "no start"):
                full = f["kind"] == "no start" and self.during(f["p"], f["t0"] - 1, f["t0"], "full")
                self.flag("a peer cannot start on a full disk" if full else f"a peer exited by itself ({f['kind']})", f, "see its log")
        for e in self.events:
            if e["code"] == 500:
                self.flag("an internal error", e, f"{e['op']}: {e['msg']}")

    def report(self):
        for check in self.secrecy, self.answers, self.in_sync, self.reads, self.lease, self.two_disks, self.erasing, self.folders, self.ending:
            check()
        count = lambda items: ", ".join(f"{k} {n}" for k, n in sorted(collections.Counter(items).items()))
        print("requests:", count(e["op"] for e in self.events if e["code"] and e["op"] not in ("start", "setup", "audit", "records", "holdings", "last ls", "last story")))
        print("done:", count(w.get("state", "failed") + " writes" for w in self.writes) + ",",
              count(e["op"] for e in self.events if e.get("record") or e["op"] in ("link", "retire", "erase") and e["code"] in (200, 202)))
        print("faults:", count(f["kind"] for f in self.faults if f["kind"] != "copy"))
        print("plan:", "; ".join(f"{f['t0']:.1f}-{f['t1']:.1f} {f['kind']} {f['p'] or ','.join(f['side']) + ' (' + f['how'] + ')'}" for f in self.faults))
        print("cases:", count(self.cases))
        print(f"exact {self.end['took']:.1f} s after healing; the disks were last searched after {self.end['searched'] - self.end['healed']:.0f} s" if not self.end["wrong"] else "never exact")
        print(f"the last delivery on a side without most hosts came {self.latest:.1f} s into a partition")
        for (limit, kind), items in sorted(self.found.items(), key=lambda x: (not x[0][0], x[0][1])):
            print(f"{'limit' if limit else 'VIOLATION'}: {kind}: {len(items)}")
            last, episodes = {}, []
            for name, t, text in items:
                if name is None or name not in last or t - last[name][2] > 5:
                    last[name] = [name, t, t, 0, text]
                    episodes.append(last[name])
                last[name][2:4] = t, last[name][3] + 1
            for name, a, b, n, text in episodes[:2 if limit else 8]:
                print(f"    {name or ''} {a:.2f}-{b:.2f} s, {n} times: {text}")
        bad = [kind for limit, kind in self.found if not limit]
        idle = [k for k in ("same answers: against the model", "receipts: by devices that get revoked", "asks after a revocation was seen",
                            '"in sync" against the blobs held', "reads: short, or back in time", "saved writes read back",
                            "erasing: ciphertext looked for on every disk", "erasing: the search finds ciphertext that was not erased", "light: writes dropped",
                            *["asks over 60 s after a confirmed cut, of a peer that had not seen it"] * (self.seed % 2)) if not self.cases[k]]
        if self.broken or idle:
            print(*self.broken, f"seed {self.seed}: the run itself broke, or had no cases of {idle}", sep="\n")
            if not bad:
                return 2
        print(f"seed {self.seed}: " + ("VIOLATED: " + "; ".join(sorted(bad)) if bad else "no violation"))
        return int(bool(bad))


def main():
    sys.setrecursionlimit(20000)
    if sys.argv[1:2] == ["--check"]:
        sys.exit(Judge(json.load(open(sys.argv[2]))).report())
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        print(__doc__)
        sys.exit(2)
    if not os.environ.get("PROMISE_INSIDE"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, PROMISE_INSIDE="1"))
    import net
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run, keep = Run(int(sys.argv[1]), net), os.environ.get("PROMISE_KEEP")
    try:
        record = run.play()
    except (Exception, SystemExit):
        print(traceback.format_exc() + "the run itself broke")
        sys.exit(2)
    finally:
        run.close()
        if keep:
            os.makedirs(f"{keep}/{run.seed}.logs", exist_ok=True)
            for n in run.peers:
                shutil.copy(f"{net.TMP}/{n}.log", f"{keep}/{run.seed}.logs")
    text = json.dumps(record)
    if keep:
        with open(f"{keep}/{run.seed}.json", "w") as f:
            f.write(text)
    sys.exit(Judge(json.loads(text)).report())


if __name__ == "__main__":
    main()
