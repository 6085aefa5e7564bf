#!/usr/bin/env python3
"""life_check.py SEED: one space's long life, a confirmed step at a time, compared with a model of who must and who may read what.

Run as root, with HARBORLINE=BINARY (or in the project's checkout). It needs unshare and ip, and one to three minutes.
Devices are linked, retired, recovered, wiped and put back from backups. Owners and hosts change. People and a guest come and go.
Documents are written, renamed, moved, deleted, restored and erased. One device at a time is away, and may write meanwhile.
Only the device that acts is waited for, so the others may be behind. Odd seeds have slow links.
In seeds that are 0 modulo 3, a trustee replaces the owner. It stops at the first difference that lasts 60 s.
Exits 1 on a violation (2 if the run itself broke), and prints its finding last.

  LIFE_STEPS=70      how many steps
  LIFE_WITHOUT=a,b   leave out these kinds of step
  LIFE_HOLD=SECS     after a finding keep the peers running that long, to look at them
"""
import collections, copy, http.client, json, os, random, shutil, socket, subprocess, sys, time, types, urllib.parse

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../known/lib")
if __name__ == "__main__" and not os.environ.get("PROMISE_INSIDE"):
    os.execvpe("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv], dict(os.environ, PROMISE_INSIDE="1", GOMAXPROCS="2"))
import partition as lib

HEAL, LEVELS, STEPS, Thing = 60, ["none", "read", "write", "admin"], {}, types.SimpleNamespace
READ, WRITE, ADMIN = 1, 2, 3
OFFLINE = ["new", "edit", "edit", "rename", "move", "delete", "restore", "comment", "erase_version", "erase"]


class Skip(Exception):
    """The step does not fit the present state."""


class Violation(Exception):
    pass


def step(weight):
    def add(f):
        STEPS[f.__name__] = weight
        return f
    return add


def ask(device, url, **query):
    c = http.client.HTTPConnection("peer")
    c.sock = socket.socket(socket.AF_UNIX)
    try:
        c.sock.settimeout(40)
        c.sock.connect(device.home + "/api.sock")
        c.request("GET", f"/v1/{url}?{urllib.parse.urlencode(query)}")
        r = c.getresponse()
        body = r.read()
        return r.status, json.loads(body) if r.getheader("content-type") == "application/json" else body
    except (OSError, http.client.HTTPException) as err:
        return 0, repr(err)
    finally:
        c.close()


def slow_pump(a, b):
    try:
        b.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := a.recv(65536):
            time.sleep(random.uniform(0.005, 0.06))
            b.sendall(data)
    except OSError:
        pass
    lib.hang_up(a, b)


def brief(out):
    return out["error"]["message"][-200:] if isinstance(out, dict) and "error" in out else str(out)[:60]


class Life:
    def __init__(self, seed):
        self.rng, self.began, self.count, self.docs, self.away, self.played = random.Random(seed), time.time(), 0, [], None, collections.Counter()
        self.asleep, self.last, self.route = [], None, None  # route: whether the readers of paper have g's history, if they read g at all
        self.alone = False  # while the device that is away takes a step
        if seed % 2:
            lib.pump = slow_pump
        self.community, nodes = lib.network(4, "ann", "bob", "cy", "di", "ed", "guest", "trustee")
        *self.people, self.guest, self.trustee = [Thing(name=n.name, card=n.card, id=n.person, code=n.recovery, devices=[n], grants={}, touched=0, must=set(), may=set()) for n in nodes]
        self.owner, self.hosts, self.trusted = self.people[0], self.community[:self.rng.choice([1, 3, 3])], seed % 3 == 0
        nodes[-1].stop()
        self.space = nodes[0].json("space", "create", "paper", *[a for h in self.hosts for a in ("--host", h.card)], *["--trustee", self.trustee.card] * self.trusted)["space"]
        self.scopes = {"paper": self.space, "g": self.space + "/" + nodes[0].json("group", "create", self.space + "/g")["scope"]}

    # ---- the model

    def level(self, person, scope):
        return ADMIN if person is self.owner or person.grants.get("paper", (0,))[0] == ADMIN else max(person.grants.get(scope, (0,))[0], READ * self.routed(person))

    def routed(self, person):
        return self.route is not None and "paper" in person.grants

    def history(self, person, scope):
        return person is self.owner or self.routed(person) and self.route and person.grants["paper"][1] or any(h for s, (level, h) in person.grants.items() if s == scope or s == "paper" and level == ADMIN)

    def due(self):
        """Whoever can read a scope is due each document that is there, and with history its earlier versions."""
        for person in self.people:
            for doc in self.docs:
                if not self.level(person, doc.scope):
                    person.must -= {v.id for v in doc.versions}
                elif doc.there:
                    theirs = doc.versions if self.history(person, doc.scope) else doc.versions[-1:]
                    person.must |= {v.id for v in theirs if not self.alone}
                    person.may |= {(doc.id, v.text) for v in theirs}

    def differences(self, person, device):
        for name, scope in self.scopes.items():
            code, listed = ask(device, "documents", scope=scope)
            docs = [d for d in self.docs if d.scope == name]
            if not self.level(person, name):
                if code == 200 and listed:
                    yield f"B5 lists {name} without access"
                continue
            if code != 200:
                yield f"P33 ls {name}: {code} {brief(listed)}"
                continue
            want, got = {(d.path, d.versions[-1].id[:8]) for d in docs if d.there}, {(d["path"], d["version"][:8]) for d in listed}
            if want != got:
                yield f"P21 P33 ls {name} lacks {want - got}, and has {got - want}"
                continue
            for other in self.people:
                for level in range(READ, ADMIN + 1):
                    code, out = ask(device, "can", who=other.id, level=LEVELS[level], target=scope)
                    if (code == 200 and out["allowed"]) != (self.level(other, name) >= level):
                        yield f"B1 P4 can {other.name} {LEVELS[level]} {name}: {code} {brief(out)}"
            for doc in docs:
                where = dict(scope=scope, resource=doc.id)
                if doc.there and (out := ask(device, "content", **where)[1]) != doc.versions[-1].text:
                    yield f"P33 get {doc.path}: {brief(out)}"
                for v in doc.versions + doc.erased:
                    code, out = ask(device, "content", version=v.id, **where)
                    if v in doc.erased:
                        if code == 200:
                            yield f"P51 reads erased {doc.path} {v.id[:8]}"
                    elif code == 200 and (doc.id, out) not in person.may:
                        yield f"P60 reads {doc.path} {v.id[:8]} {out[:20]}, which was never open to them"
                    elif v.id in person.must and out != v.text and (doc.there or device.since < v.at):
                        yield f"P55 P56 get {doc.path} --version {v.id[:8]}: {code} {brief(out)}"
                if doc.there and doc.comments and self.history(person, name):
                    out = ask(device, "comments", **where)[1]
                    yield from (f"P21 P60 lacks {c} on {doc.path}: {brief(out)}" for c in doc.comments if c not in str(out))

    def guests_differences(self):
        device = self.guest.devices[0]
        for doc in self.docs:
            for share in doc.shares:
                code, listed = ask(device, "documents", scope=share.scope)
                listed = listed if code == 200 else []
                if not share.open and listed and not any(s.open and s.scope == share.scope for s in doc.shares):
                    yield f"P14 still has {doc.path}"
                for theirs in listed if share.open else []:
                    where = dict(scope=share.scope, resource=theirs["resource"])
                    code, log = ask(device, "history", **where)
                    for v in log if code == 200 else []:
                        code, out = ask(device, "content", version=v["version"], **where)
                        if code == 200 and (out not in share.may or out not in [v.text for v in doc.versions]):
                            yield f"P13 P52 reads {out[:20]} of {doc.path}, which is earlier or erased"
                if share.open and doc.versions[-1].text in share.may and [ask(device, "content", scope=share.scope, resource=c["resource"])[1] for c in listed] != [doc.versions[-1].text]:
                    yield f"P13 lacks the current text of {doc.path}: {brief(ask(device, 'documents', scope=share.scope)[1])}"

    def agree(self, name, differences):
        """The device that is away may have the only key, so it returns before anything is held against the others."""
        since = time.time()
        while found := list(differences()):
            if (self.away or self.asleep) and time.time() > since + 12:
                self.say(f"({name} waits: {found[0]})")
                self.wake() if self.asleep else self.come_back()
                self.disturbed = True
                since = time.time()
            elif time.time() > since + HEAL:
                raise Violation(f"{name}: " + "; ".join(found[:4]))
            time.sleep(0.3)
        if time.time() > since + 10:
            self.say(f"({name} took {time.time() - since:.0f} s)")

    def current(self, person, device):
        self.agree(device.name, lambda: self.differences(person, device))
        return device

    def present(self, person):
        return [d for d in person.devices if d not in self.asleep and (not self.away or d is not self.away.device)]

    def all_agree(self):
        for person in self.people:
            for device in self.present(person):
                self.current(person, device)
        self.agree("guest", self.guests_differences)

    # ---- choosing and doing

    def say(self, text):
        print(f"{time.time() - self.began:5.1f} {text}", flush=True)

    def pick(self, choices):
        if not (choices := list(choices)):
            raise Skip
        return self.rng.choice(choices)

    def actor(self, test):
        if self.alone:
            self.pick(filter(test, [self.away.person]))
            return self.away.person, self.away.device
        person = self.pick(p for p in self.people if test(p) and self.present(p))
        self.disturbed, self.last = False, self.pick(self.present(person))
        device = self.current(person, self.last)
        if self.disturbed:  # what the step has picked may be out of date
            raise Skip
        return person, device

    def doc(self, test=lambda d: d.there):
        return self.pick(d for d in self.docs if d.scope and test(d) and not (self.away and any(d is x for x in self.away.taken)))

    def name(self, doc):
        return f"{self.scopes[doc.scope]}:{doc.path}"

    def fresh(self, prefix):
        self.count += 1
        return f"{prefix}{self.count}"

    def do(self, device, *args, data=None, ok=(0,)):
        words = " ".join(args)
        for p in self.people + [self.guest]:
            words = words.replace(p.card, p.name).replace(p.id, p.name).replace(p.code, "CODE")
        for long, short in [(s, n) for n, s in reversed(self.scopes.items())] + [(h.card, h.name) for h in self.community] + [(n.device, n.name) for n in lib.PEERS if hasattr(n, "device")]:
            words = words.replace(long, short)
        if self.alone:
            args += ("--no-wait",) if args[0] in ("erase", "grant", "revoke") else ("--wait", "local", *["--new"] * (args[0] == "put" and all(args[2] != self.name(d) for d in self.docs)))
        r = device.run("--json", *args, data=data)
        out = json.loads(r.stdout or "null")
        self.say(f"{device.name}{' (offline)' * self.alone}: {' '.join(w[:16] for w in words.split())}" + f" -> exit {r.returncode}" * bool(r.returncode) + (f" -> {str(out['version'])[:8]}" if isinstance(out, dict) and "version" in out else ""))
        if r.returncode not in ok:
            raise Violation(f"P31 P78 {device.name}: {args[0]} exited {r.returncode}: {r.stderr.decode()[-400:]} {r.stdout.decode()[-300:]}")
        return out

    def text(self):
        return (self.fresh("text") + "\n" + "".join(f"{self.rng.random()}\n" for _ in range(self.rng.choice([1, 1, 1, 5000])))).encode()

    def wrote(self, doc, out, text):
        doc.id, doc.there = out["resource"], True
        doc.versions.append(Thing(id=out["version"], text=text, at=time.time()))
        if not any(doc is d for d in self.docs):
            self.docs.append(doc)

    def blank(self, scope):
        return Thing(scope=scope, path=self.fresh("d"), versions=[], erased=[], comments=[], shares=[], renamed=False, origin=None, moved=False)

    def ended(self, doc):
        doc.there = False
        for share in doc.shares:
            share.open = False

    # ---- documents

    @step(6)
    def new(self):
        doc, text = self.blank(self.pick(self.scopes)), self.text()
        self.wrote(doc, self.do(self.actor(lambda p: self.level(p, doc.scope) >= WRITE)[1], "put", "-", self.name(doc), "--yes", data=text), text)

    @step(9)
    def edit(self):
        doc, text = self.doc(), self.text()
        self.wrote(doc, self.do(self.actor(lambda p: self.level(p, doc.scope) >= WRITE)[1], "put", "-", self.name(doc), "--yes", data=text), text)
        for share in doc.shares:
            share.may.add(text)

    @step(3)
    def rename(self):
        doc = self.doc()
        old, device = self.name(doc), self.actor(lambda p: self.level(p, doc.scope) >= WRITE)[1]
        for v in doc.versions:
            v.path = getattr(v, "path", doc.path)
        doc.path = self.fresh(doc.path.split("r")[0] + "r")
        self.wrote(doc, self.do(device, "mv", old, self.name(doc), "--yes"), doc.versions[-1].text)

    @step(2)
    def move(self):
        doc = self.doc()
        moved, device = self.blank(self.pick(s for s in self.scopes if s != doc.scope)), self.actor(lambda p: all(self.level(p, s) >= WRITE for s in self.scopes))[1]
        self.wrote(moved, self.do(device, "mv", self.name(doc), self.name(moved), "--yes"), doc.versions[-1].text)
        self.ended(doc)
        moved.origin, doc.moved = doc, True

    @step(2)
    def delete(self):
        doc = self.doc()
        self.do(self.actor(lambda p: self.level(p, doc.scope) >= WRITE)[1], "rm", self.name(doc))
        self.ended(doc)

    @step(2)
    def restore(self):
        doc = self.doc(lambda d: d.versions and not d.moved)
        v = self.pick(v for v in doc.versions if getattr(v, "path", doc.path) == doc.path)
        device = self.actor(lambda p: self.level(p, doc.scope) >= WRITE and v.id in p.must)[1]
        if not doc.there and ask(device, "content", scope=self.scopes[doc.scope], resource=doc.id, version=v.id)[0] != 200:
            raise Skip
        if not doc.there:
            doc.versions[-1].then_deleted = True
        if v is not doc.versions[-1] or not doc.there:
            self.wrote(doc, self.do(device, "restore", self.name(doc), v.id, "--yes"), v.text)

    @step(2)
    def comment(self):
        doc, text = self.doc(), self.fresh("remark") + "."
        self.do(self.actor(lambda p: self.level(p, doc.scope) >= WRITE)[1], "comment", "add", self.name(doc), text)
        doc.comments.append(text)

    @step(4)
    def erase_version(self):
        doc = self.doc(lambda d: d.there and len(d.versions) > 1 and not d.origin and not any(hasattr(v, "then_deleted") for v in d.versions))
        v = self.pick(doc.versions)
        self.do(self.actor(lambda p: self.level(p, doc.scope) == ADMIN and v.id in p.must)[1], "erase", self.name(doc), "--version", v.id, "--yes")
        doc.versions.remove(v)
        doc.erased.append(v)
        doc.path = doc.versions[-1].__dict__.pop("path", doc.path)

    @step(1)
    def erase(self):
        doc = self.doc()
        out = self.do(self.actor(lambda p: self.level(p, "paper") == ADMIN)[1], "erase", self.name(doc), "--yes")
        for _ in range(1 + len(out["moved_from"])):  # An admin who came after a move cannot see where it began, and is told that this stays.
            self.ended(doc)
            doc.erased, doc.versions, doc = doc.erased + doc.versions, [], doc.origin
        if doc and doc.versions and not any("moved from" in line for line in out["stays"]):
            raise Violation(f"P52 P53 erase neither takes nor names the history of {doc.path}")

    # ---- people

    def over(self, by, person):
        return by is self.owner or self.level(by, "paper") == ADMIN and by is not person and all(self.level(person, s) < ADMIN for s in self.scopes)

    def free(self, person, removal=False):
        """Nobody changes the terms of someone who is away, or whose terms she has changed."""
        return not self.away or person is not self.away.changed and (person is not self.away.person or removal and not self.away.works)

    @step(1.5)
    def open_group(self):
        if self.route is not None or self.away:
            raise Skip
        device, history = self.actor(lambda p: p is self.owner)[1], self.rng.random() < 0.6
        self.do(device, "grant", "--group", self.space, self.scopes["g"], "--level", "read", *["--no-history"] * (not history))
        self.route = history

    @step(5)
    def change_terms_offline(self):
        """An admin who is away removes someone, or lets someone in. It takes effect when she returns."""
        away = self.away
        if not away or not away.works or away.changed or self.level(away.person, "paper") < ADMIN or not self.history(away.person, "g") or not self.history(away.person, "paper"):
            raise Skip
        person = self.pick(p for p in self.people if all(self.level(p, s) < ADMIN for s in self.scopes) and p.touched < away.began)
        self.alone = True
        try:
            if person.grants:
                self.do(away.device, "revoke", person.id, self.space, "--yes")
                away.terms, away.link = {}, None
            else:
                scope, history = self.pick(self.scopes), self.rng.random() < 0.5
                away.terms = {scope: (WRITE, history)}
                away.link = self.do(away.device, "grant", person.card, self.scopes[scope], "--level", "write", *["--no-history"] * (not history))["link"]
                away.known = [(d.id, v.text) for d in away.docs if d.there for v in (d.versions if history else d.versions[-1:])]
            away.changed = person
        finally:
            self.alone = False

    def give(self, by, device, person, scope, level, history):
        link = self.do(device, "grant", person.card, self.scopes[scope], "--level", LEVELS[level], *["--no-history"] * (not history))["link"]
        person.grants[scope], person.touched = (level, history), time.time()
        if not history:
            person.must.clear()
        self.do(self.present(person)[0], "join", link)

    @step(8)
    def grant(self):
        """An admin is lowered only by removing her, since her invitees' levels would follow hers."""
        scope, level, history = self.pick(self.scopes), self.pick([READ, WRITE, WRITE, ADMIN]), self.rng.random() < 0.6
        person = self.pick(p for p in self.people if self.level(p, scope) < ADMIN and self.present(p) and self.free(p) and all(g[0] < ADMIN for g in p.grants.values()))
        by, device = self.actor(lambda p: self.over(p, person) and (self.history(p, scope) or not history) and (level < ADMIN or p is self.owner))
        self.give(by, device, person, scope, level, history)

    @step(3)
    def revoke(self):
        person = self.pick(p for p in self.people if p.grants and p is not self.owner and self.free(p, removal=True))
        scope = self.pick(person.grants) if self.level(person, "paper") < ADMIN else "paper"
        self.do(self.actor(lambda p: self.over(p, person))[1], "revoke", person.id, self.scopes[scope], "--keep-invitees", "--yes", ok=(int(scope == "g" and self.routed(person)),))
        person.touched = time.time()
        person.grants = {s: g for s, g in person.grants.items() if scope not in (s, "paper")}

    @step(1)
    def expire(self):
        person = self.pick(p for p in self.people if p.grants and self.free(p) and all(self.level(p, s) < ADMIN for s in self.scopes))
        scope, device, end = self.pick(person.grants), self.actor(lambda p: p is self.owner)[1], time.time() + 5
        self.do(device, "grant", person.card, self.scopes[scope], "--level", LEVELS[person.grants[scope][0]], "--lower", "--until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end)))
        self.say(f"{device.name} is switched off")
        device.stop()
        self.asleep.append(device)
        time.sleep(8)
        del person.grants[scope]
        person.touched = time.time()

    @step(0.5)
    def delete_group(self):
        if self.away or self.route is not None:
            raise Skip
        device = self.actor(lambda p: p is self.owner)[1]
        self.do(device, "group", "delete", self.scopes["g"], "--yes")
        self.scopes["g"] = self.space + "/" + self.do(device, "group", "create", self.space + "/g")["scope"]
        for doc in self.docs:
            if doc.scope == "g":
                self.ended(doc)
                doc.scope = None
            if doc.origin and doc.origin.scope != "paper":
                doc.origin = None
        for person in self.people:
            person.grants.pop("g", None)

    @step(2)
    def share(self):
        doc = self.doc(lambda d: d.there and not any(s.open for s in d.shares))
        out = self.do(self.actor(lambda p: self.level(p, doc.scope) == ADMIN)[1], "share", self.name(doc), self.guest.card, "--level", "read", "--yes")
        doc.shares.append(Thing(scope=f"{self.space}/{out['group']}", open=True, may={doc.versions[-1].text}.union(*(s.may for s in doc.shares))))
        self.do(self.guest.devices[0], "join", out["link"])

    @step(2)
    def hand_over(self):
        old, device = self.actor(lambda p: p is self.owner and self.present(p) == p.devices)
        heir = self.pick(p for p in self.people if p is not old and self.present(p) == p.devices and self.free(p))
        if heir.grants.get("paper") != (ADMIN, True):
            self.give(old, device, heir, "paper", ADMIN, True)
            self.due()
        theirs = self.current(heir, heir.devices[0])
        for d in device, theirs:
            self.agree(d.name, lambda: ["P33 is not in sync"] * (b"paper: in sync" not in d.run("status").stdout))
        if self.trusted:
            proposal = self.do(theirs, "owner", "remove", self.space, old.id, "--add", "me", "--yes", ok=(0, 3))["text"]
            self.trustee.devices[0].start()
            approval = self.do(self.trustee.devices[0], "owner", "approve", proposal, "--recovery-file", self.trustee.code, "--yes")["text"]
            self.trustee.devices[0].stop()
            self.do(theirs, "owner", "apply", approval)
        else:
            self.do(device, "owner", "remove", self.space, "me", "--add", heir.card, "--recovery-file", old.code, "--yes")
        self.owner, old.grants, heir.grants, old.touched = heir, {}, {}, time.time()
        heir.may |= {(d.id, v.text) for d in self.docs for v in d.versions}

    # ---- devices

    def node(self, person, make):
        device = lib.Node(self.fresh(person.name), peer=self.community[0], make=make)
        device.since = time.time()
        person.devices.append(device)
        return device

    def retire_from(self, person, device, lost):
        self.do(device, "device", "retire", lost.device, "--recovery-file", person.code, "--keep", "all", "--yes")

    @step(2)
    def link(self):
        person, old = self.actor(lambda p: p.grants or p is self.owner)
        if len(person.devices) > 1:
            raise Skip
        new = self.node(person, lambda n: n.json("device", "link", self.do(old, "device", "link", n.json("device", "link")["request"], "--name", n.name, "--recovery-file", person.code, "--yes")["answer"]))
        if self.rng.random() < 0.4:
            self.do(new, "settings", "--budget", "1MB")
        self.current(person, new)

    @step(3)
    def retire(self):
        person, device = self.actor(lambda p: len(self.present(p)) > 1)
        lost = self.pick(d for d in self.present(person) if d is not device)
        lost.kill()
        person.devices.remove(lost)
        self.retire_from(person, device, lost)

    @step(2)
    def recover(self):
        person = self.pick(p for p in self.people if (p.grants or p is self.owner) and self.present(p) == p.devices)
        lost = [self.current(person, d) for d in person.devices]
        time.sleep(2)
        for device in lost:
            device.kill()
        person.devices = []
        new = self.node(person, lambda n: self.do(n, "recover", person.code, "--peer", self.community[0].card, ok=(0, 3)))
        self.current(person, new)
        for device in lost:
            self.retire_from(person, new, device)

    @step(1)
    def cross_border(self):
        person, device = self.actor(lambda p: (p.grants or p is self.owner) and self.present(p) == p.devices)
        old = device.device
        self.agree(device.name, lambda: ["P33 has unsaved writes"] * any(s["unsaved"] for s in ask(device, "status")[1]["spaces"]))
        self.do(device, "device", "keep-off", "this", self.space, "--yes", ok=(0, 3) if len(self.hosts) == 1 else (0,))  # It keeps its copy until two others have it.
        self.agree(device.name, lambda: [f"P97 still lists {s}" for s, scope in self.scopes.items() if ask(device, "documents", scope=scope)[0] == 200])
        self.do(device, "device", "renew", "--recovery-file", person.code)
        device.stop()
        device.start()
        me = device.json("id")
        device.device, device.since = me["device"], time.time()
        device.__dict__.pop("backed_up", None)
        shutil.rmtree(device.home + ".backup", ignore_errors=True)
        self.retire_from(person, self.current(person, device), Thing(device=old))

    @step(3)
    def restart(self):
        device = self.pick([d for p in self.people + [self.guest] for d in p.devices if d not in self.asleep] + self.hosts + ([self.away.device] * 4 if self.away else []))
        gently = self.away and device is self.away.device and not self.away.wrote  # A kill takes what it has just received, which the model counts on.
        self.say(f"{device.name} is {'stopped' if gently else 'killed'} and started")
        device.stop() if gently else device.kill()
        device.start()

    @step(1)
    def wipe(self):
        self.all_agree()
        device = self.pick([d for p in self.people for d in self.present(p)] + self.hosts * (len(self.hosts) > 2))
        self.say(f"{device.name} loses its store")
        device.stop()
        shutil.rmtree(device.home + "/store")
        device.start()
        device.since = time.time()
        time.sleep(3)

    @step(2)
    def backup(self):
        devices = [d for p in self.people for d in self.present(p) if p.grants or p is self.owner]
        device = self.pick(d for d in devices + self.hosts * (len(self.hosts) > 2) if not hasattr(d, "backed_up"))
        self.say(f"{device.name} is backed up")
        lib.backup(device)
        device.backed_up = True

    @step(2)
    def put_back(self):
        self.all_agree()
        device = self.pick(d for d in [d for p in self.people for d in self.present(p)] + self.hosts * (len(self.hosts) > 2) if hasattr(d, "backed_up"))
        self.say(f"{device.name} is put back from its backup")
        device.stop()
        lib.restore(device, in_place=False)
        device.start()
        time.sleep(3 * (device in self.hosts))
        device.since = time.time()

    @step(3)
    def change_host(self):
        device, new = self.actor(lambda p: p is self.owner)[1], self.pick(h for h in self.community if h not in self.hosts)
        old = self.pick(self.hosts)
        self.do(device, "host", "add", self.space, new.card)
        self.do(device, "host", "remove", self.space, old.card, "--timeout", "60s")
        self.hosts = [h for h in self.hosts if h is not old] + [new]

    @step(4)
    def sleep(self):
        """Often it is the device that has just acted."""
        awake = [d for p in self.people for d in self.present(p)]
        device = self.pick(awake + [self.last] * 5 * (self.last in awake))
        self.say(f"{device.name} is switched off")
        device.stop()
        self.asleep.append(device)

    @step(1.5)
    def wake(self):
        self.pick(self.asleep)
        while self.asleep:
            self.say(f"{self.asleep[-1].name} is switched on")
            self.asleep.pop().start()

    @step(3)
    def leave(self):
        if self.away:
            raise Skip
        person, device = self.actor(lambda p: p.grants or p is self.owner)
        docs = [d for d in self.docs if d.there and not d.origin and self.level(person, d.scope) >= WRITE]
        taken = self.rng.sample(docs, min(len(docs), 2))
        self.away = Thing(person=person, device=device, taken=taken, docs=copy.deepcopy(taken), works=self.rng.random() < 0.8, changed=None, wrote=False, began=time.time())
        self.away.readers = [(p, s) for p in self.people for s in self.scopes if self.level(p, s)]
        self.away.left = [(d, d.versions[-1].at) for d in self.docs if d.there]
        time.sleep(1)
        self.say(f"{device.name} goes offline")
        lib.partition(device)
        time.sleep(1)

    @step(14)
    def work_offline(self):
        """The device that is away works on documents that nobody else touches meanwhile. The others' model has them as they were."""
        if not self.away or not self.away.works:
            raise Skip
        online, self.docs, self.alone = self.docs, self.away.docs, True
        try:
            getattr(self, self.rng.choice(OFFLINE))()
            self.away.wrote = True
            self.due()
            for person, scope in self.away.readers:  # They have the old key, which is all that she has (documents.md, the second limit).
                person.may |= {(d.id, v.text) for d in self.docs if d.scope == scope for v in d.versions if v.at > self.away.began}
        finally:
            self.docs, self.alone = online, False

    @step(1.5)
    def come_back(self):
        if not self.away:
            raise Skip
        away, self.away = self.away, None
        self.say(f"{away.device.name} returns")
        lib.partition()
        self.docs = [d for d in self.docs if not any(d is x for x in away.taken)] + away.docs
        for doc in away.docs:
            for person in self.people:  # What she moved stays where it was until its copy is saved.
                person.may |= {(doc.id, v.text) for v in (doc.versions if self.history(person, doc.scope) else doc.versions[-1:]) if doc.moved and self.level(person, doc.scope)}
        if person := away.changed:
            person.grants, person.touched = away.terms, time.time()
            self.agree(away.device.name, lambda: ["P17 a removal stays pending"] * (b"pending" in away.device.run("status").stdout))
            if away.link:  # She had not heard of what was deleted or replaced since she left.
                history = any(h for _, h in away.terms.values())
                person.may |= {(d.id, v.text) for d, at in away.left for v in d.versions if history or v.at >= at} | set(away.known)
                person.may |= {(d.id, v.text) for d in self.docs for v in d.versions if v.at > away.began}
                for device in self.present(person)[:1]:
                    self.do(device, "join", away.link)
                if not self.present(person):
                    self.wake()
                    self.do(person.devices[0], "join", away.link)
        self.due()
        self.all_agree()

    def play(self):
        for p in self.people:
            p.devices[0].since = 0
        kinds = [k for k in STEPS if k not in os.environ.get("LIFE_WITHOUT", "").split(",")]
        weights = [STEPS[k] * self.rng.choice([0.3, 1, 1, 2]) for k in kinds]
        while sum(self.played.values()) < int(os.environ.get("LIFE_STEPS", 70)):
            kind = self.rng.choices(kinds, weights)[0]
            try:
                getattr(self, kind)()
            except Skip:
                continue
            self.played[kind] += 1
            self.due()
            if self.rng.random() < 0.25:
                self.all_agree()
        if self.asleep:
            self.wake()
        if self.away:
            self.come_back()
        self.all_agree()
        self.say("everyone restarts")
        for device in [d for p in self.people + [self.guest] for d in p.devices] + self.community:
            device.kill()
            device.start()
        self.all_agree()


def main():
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        print(__doc__)
        sys.exit(2)
    life = Life(int(sys.argv[1]))
    try:
        life.play()
    except (Violation, subprocess.TimeoutExpired) as found:
        for device in [d for p in life.people + [life.guest] for d in p.devices if d.name + ":" in str(found)]:
            print(device.say("status")[1])
        print(f"VIOLATION in {lib.TMP}: {found}", flush=True)
        time.sleep(int(os.environ.get("LIFE_HOLD", 0)))
        sys.exit(1)
    print("holds:", dict(life.played))


if __name__ == "__main__":
    main()
