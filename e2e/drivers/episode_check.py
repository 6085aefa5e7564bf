#!/usr/bin/env python3
"""episode_check.py SEED: short episodes of a newsroom's life, played side by side while peers are killed, paused and cut off.

Run as root, with HARBORLINE=BINARY (or in the project's checkout). It needs what promise_check.py needs, and about four minutes.
Each episode has a group or a space of its own, and each request is recorded. An episode judges some answers at once. From the others
it makes claims, which must hold 60 s after the last fault, and again after every device has lost its *.idx files and restarted.
One that gets no answer, or an unconfirmed one where it needs a confirmation, is dropped with no further claim. The report counts those.
Seeds that are 0 modulo 4 have no faults but the episodes' own. README.md lists the promises that are judged.
A finding that looks like a known bug has that bug's ID in brackets. Exits 1 on a violation (2 if the run itself broke).

  PROMISE_KEEP=DIR     keep the record (eSEED.json) and the logs
  EPISODES=a,b         play only these
  EPISODE_KNOWN=W4,Y9  findings with these IDs do not fail the run
  EPISODE_SECONDS=120  for how long episodes begin
  CHURN_WITHOUT, CHURN_LIGHT   as in churn_check.py. Disks are never lost here, since an episode counts on its pending changes
"""
import collections, contextlib, datetime, itertools, json, os, shutil, signal, socket, subprocess, sys, threading, time, traceback

sys.dont_write_bytecode = True
import churn_check as churn
from churn_check import HEAL, WELL
from promise_check import spawn

MARK = "quillwort"  # in every text, path and group's name, and so on no host's disk and in no log
WRITERS, OTHERS, OUTSIDERS = ["w1", "w2", "lt"], ["c1", "c2", "c3"], ["n", "v"]
KNOWN = set(os.environ.get("EPISODE_KNOWN", "").split(","))
EPISODES = {}
churn.WITHOUT |= {"wipe", "restore", "full"}


def episode(play):
    EPISODES[play.__name__] = play
    return play


class Dropped(Exception):
    pass


def text(*lines):
    return "".join(f"{line}\n\n" for line in (f"About {MARK}.", *lines)).encode()


def in_seconds(n):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=n)).isoformat()


class Stage:
    """What one episode can do. Its steps raise Dropped if they do not come off."""
    def __init__(self, run, name, number):
        self.run, self.name, self.rng, self.P = run, f"{name} {number}", run.rng(name, number), run.peers
        self.word, self.admin = f"{MARK}{number}x", self.rng.choice(["o", "ad"])
        self.a, self.b = self.rng.sample(WRITERS, 2)
        self.x, self.y, self.z = self.rng.sample(OTHERS, 3)

    def ask(self, who, method, url, body=b"", /, **query):
        return self.run.call(self.P[who], f"{method} {url}", method, url, body, query, episode=self.name, query_sent=query)

    def answer(self, who, method, url, body=b"", /, **query):
        """Asks until the peer is up and does not say "try again". It never repeats a change that may have arrived."""
        for _ in range(80):
            if not self.P[who].busy.locked():
                e, out = self.ask(who, method, url, body, **query)
                if e["code"] == 0 and method != "GET":
                    break
                if e["code"] not in (0, 503):
                    return e, out
            time.sleep(0.3)
        raise Dropped(f"{method} {url}: no answer")

    def do(self, who, method, url, body=b"", /, ok=(200,), **query):
        e, out = self.answer(who, method, url, body, **query)
        if e["code"] not in ok:
            raise Dropped(f"{method} {url}: {e['code']} {e.get('err', '')}")
        return out

    def wait(self, what, test, seconds=30):
        end = time.time() + seconds
        while not test():
            if time.time() > end:
                raise Dropped(f"waited for {what}")
            time.sleep(0.3)

    def check(self, promises, what, holds, detail="", bug=None):
        self.run.judged(promises, what, holds, f"{self.name} at {self.run.now():.0f}: {detail}", bug)

    def claim(self, promises, what, test, bug=None):
        self.run.claims.append((self, promises, what, test, bug))

    def refused(self, promises, what, codes, who, method, url, body=b"", **query):
        e, _ = self.answer(who, method, url, body, **query)
        self.check(promises, what, e.get("err") in codes.split(), f"{who} got {e['code']} {e.get('msg', '')}")

    def group(self, under=None, **levels):
        scope = self.do(self.admin, "POST", "groups", dict(scope=f"{under or self.run.ids['A']}/{self.word}{self.rng.randrange(10**6)}"))["scope"]
        scope = f"{self.run.ids['A']}/{scope}"
        for who, level in levels.items():
            self.grant(who, scope, level)
        return scope

    def grant(self, who, scope, level, by=None, **terms):
        out = self.do(by or self.admin, "POST", "grants", dict(terms, who=self.P[who].card, scope=scope, level=level))
        self.do(who, "POST", "join", dict(link=out["link"], no_wait=True))
        self.wait("a grant", lambda: self.can(who, who, level, scope))
        return out

    def revoke(self, who, scope, by=None, **more):
        return self.do(by or self.admin, "POST", "revoke", dict(more, who=self.P[who].person, scope=scope))

    def can(self, asked, who, level, scope):
        e, out = self.ask(asked, "GET", "can", who=self.P[who].person, level=level, target=scope)
        return out["allowed"] if e["code"] == 200 else None

    def put(self, who, scope, path, data, wait="replicated", **more):
        out = self.do(who, "PUT", "content", data, scope=scope, path=f"{MARK}/{path}", confirmed="true", wait=wait, timeout="15s", **more)
        return dict(scope=scope, resource=out["resource"]), out["version"]

    def edit(self, who, doc, data, wait="replicated", **more):
        return self.do(who, "PUT", "content", data, confirmed="true", wait=wait, timeout="15s", **doc, **more)["version"]

    def get(self, who, doc, **more):
        e, out = self.ask(who, "GET", "content", **doc, **more)
        return out if e["code"] == 200 else None

    def reads(self, names, doc, data):
        return all(self.get(who, doc) == data for who in names)

    def arrives(self, names, doc, data):
        self.wait("a text", lambda: self.reads(names, doc, data))

    def gone(self, names, doc, **more):
        return all(self.ask(who, "GET", "content", **doc, **more)[0]["code"] in (403, 404) for who in names)

    def ls(self, who, scope, **more):
        e, out = self.ask(who, "GET", "documents", scope=scope, **more)
        return out if e["code"] == 200 else None

    def texts(self, who, scope):
        return [self.get(who, dict(scope=scope, resource=d["resource"])) or b"" for d in self.ls(who, scope) or []]

    @contextlib.contextmanager
    def offline(self, who):
        with self.run.plugs[who]:
            f = self.run.note("offline", who)
            self.run.wires.unplug(who)
            try:
                yield
            finally:
                self.run.wires.unplug(who, False)
                f["t1"] = self.run.now()

    @contextlib.contextmanager
    def apart(self, *side):
        """These people and one host reach only each other."""
        with self.run.splitting:
            side = [*side, *self.run.hosting()[:1]]
            f = self.run.note("partition", None, side=side)
            self.run.wires.split(side, "reset")
            try:
                yield side
            finally:
                self.run.wires.split([])
                f["t1"] = self.run.now()


# ---------------------------------------------------------------- removals and terms

@episode
def late_merge(t):
    """A removed writer edits behind a partition. A colleague's folder merges that, or an admin removes her again, or nobody does anything."""
    how, old = t.rng.choice(["folder", "folder", "again", "nothing"]), text("The port was sold.", "More to come.", t.word)  # The guard holds a file that another folder has too.
    t.admin, colleague = "o", "ad" if how == "again" else t.a
    g = t.group(**{t.x: "write", t.a: "write"})
    doc, _ = t.put("o", g, "story.md", old)
    t.arrives([t.x, colleague], doc, old)
    file = f"{t.run.net.TMP}/{t.word}/{MARK}/story.md"
    if how == "folder":
        t.do(colleague, "POST", "folders", dict(dir=f"{t.run.net.TMP}/{t.word}", scope=g, confirmed=True))
        t.wait("the folder", lambda: os.path.exists(file))
    with t.apart(t.x, colleague):
        t.revoke(t.x, g)
        time.sleep(3)
        with t.offline(colleague):
            t.edit(t.x, doc, old.replace(b"The port was sold.", b"A late claim."), "local")
            if how == "folder":
                with open(file, "wb") as f:
                    f.write(old.replace(b"More to come.", b"We asked for comment."))
            time.sleep(3)
        time.sleep(8)
        if how == "again":
            t.do("ad", "POST", "revoke", dict(who=t.P[t.x].person, scope=g, no_wait=True), ok=(200, 202))
    t.claim("P21 P23", "an edit from after a confirmed removal is not the text", lambda: all(b"late claim" not in (t.get(n, doc) or b"late claim") for n in ("o", t.a)), "W4" * (how != "nothing"))
    if how == "folder":
        t.claim("P63 P69", "the colleague's words stay", lambda: any(b"We asked" in x for x in t.texts("o", g)))


@episode
def lowered_terms(t):
    """A writer who has invited someone is lowered to reading, loses the right to invite, or is given a last day."""
    how, g = t.rng.choice(["read", "no invites", "last day"]), t.group()
    t.grant(t.x, g, "write", can_share=True)
    t.grant(t.y, g, "read", by=t.x)
    doc, _ = t.put(t.x, g, "saved.md", text("Saved before."))
    t.wait("the invitee", lambda: t.can(t.admin, t.y, "read", g))
    terms = dict(level="read" if how == "read" else "write", can_share=how != "no invites", **(dict(until=in_seconds(86400)) if how == "last day" else {}))
    with t.offline(t.x):
        draft, _ = t.put(t.x, g, "offline.md", text("Written offline."), "local", create="true")
        t.do(t.admin, "POST", "grants", dict(terms, who=t.P[t.x].card, scope=g))
    t.claim("P11 P21", "saved work outlasts new terms", lambda: t.reads(["o", t.x, t.y], doc, text("Saved before.")))
    t.claim("P11 B1", "new terms replace the old level", lambda: all(t.can(n, t.x, "write", g) == (how != "read") for n in ("o", "ad", t.x)))
    if how != "read":
        t.claim("P28 P11", "the offline work of one who could write all along stands", lambda: t.reads(["o"], draft, text("Written offline.")), "W5")
    else:
        t.claim("P22 P21", "a lowered writer's offline work is kept", lambda: any(v["resource"] == draft["resource"] for v in t.ask("o", "GET", "set-aside", scope=g)[1] or [] if isinstance(v, dict)) or t.reads(["o"], draft, text("Written offline.")))
        t.claim("P10 P11", "a lowered writer cannot write", lambda: t.ask(t.x, "PUT", "content", b"x", wait="local", **doc)[0]["code"] == 403)
    if how == "no invites":
        t.claim("P2 P11", "the right to invite is gone", lambda: t.ask(t.x, "POST", "grants", dict(who=t.P[t.z].card, scope=g, level="read"))[0]["code"] == 403)


@episode
def lowered_after_removal(t):
    """An inviter removes her invitee. The admin, whose line has just stalled, lowers the inviter's terms."""
    g = t.group()
    t.grant(t.x, g, "write", can_share=True)
    t.grant(t.y, g, "read", by=t.x)
    t.wait("the invitee", lambda: t.can(t.admin, t.y, "read", g))
    with t.run.splitting:
        t.run.wires.split([t.admin], "drop")
        try:
            t.revoke(t.y, g, by=t.x)
            t.claim("P4 P11", "an invitee whose removal was confirmed stays out", lambda: t.can("o", t.y, "read", g) is False, "R3")
            t.ask(t.admin, "POST", "grants", dict(who=t.P[t.x].card, scope=g, level="read", can_share=True, until=in_seconds(86400), no_wait=True))
        finally:
            t.run.wires.split([])


@episode
def last_day(t):
    g = t.group()
    t.grant(t.x, g, "write", can_share=True, until=in_seconds(20))
    ends = time.time() + 20
    t.grant(t.y, g, "read", by=t.x)
    doc, _ = t.put(t.x, g, "work.md", text("In time."))
    if time.time() < ends - WELL:
        t.claim("P21", "work that was saved before a last day stays", lambda: t.reads(["o", "ad"], doc, text("In time.")))
    t.claim("P12 P20", "access ends after its last day, for invitees too", lambda: time.time() > ends and all(t.can("o", n, "read", g) is False for n in (t.x, t.y)) and t.gone([t.x, t.y], doc))


@episode
def leaving(t):
    """A writer leaves, is removed, or is removed while her invitee is kept."""
    how, g = t.rng.choice(["leaves", "removed", "keeps"]), t.group(**{t.a: "read"})
    t.grant(t.x, g, "write", can_share=True)
    t.grant(t.y, g, "write", by=t.x)
    docs = [t.put(n, g, f"{n}.md", text(n), "saved")[0] for n in (t.x, t.y)]
    t.wait("the invitee", lambda: t.can(t.admin, t.y, "read", g))
    time.sleep(2)
    t.revoke(t.x, g, by=t.x if how == "leaves" else None, keep_invitees=how == "keeps")
    t.claim("P21", "what was saved before a removal stays", lambda: all(t.reads(["o", t.a], d, text(n)) for d, n in zip(docs, (t.x, t.y))))
    t.claim("P4", "a cut takes all below it, but for kept invitees", lambda: (t.can("o", t.x, "read", g), t.can("o", t.y, "read", g)) == (False, how == "keeps"))
    later, _ = t.put(t.admin if how != "leaves" else "o", g, "later.md", text("Afterwards."))
    t.claim("B3 P19", "one who was removed reads nothing later", lambda: t.gone([t.x], later))


@episode
def routes(t):
    g, open_to_g = t.group(**{t.x: "write", t.y: "read"}), t.group(**{t.x: "read"})
    below = t.group(under=g)
    t.do(t.admin, "POST", "grants", dict(group=g, scope=open_to_g, level="read"))
    t.check("P3", "write does not flow down", not t.can(t.admin, t.x, "read", below))
    t.refused("P2", "a grant needs the right to invite", "forbidden", t.x, "POST", "grants", dict(who=t.P[t.z].card, scope=g, level="read"))
    t.refused("P17", "revoke says that access remains", "still_has_access", t.admin, "POST", "revoke", dict(who=t.P[t.x].person, scope=open_to_g))
    doc, _ = t.put(t.x, g, "a.md", text("Hello."))
    t.arrives([t.y], doc, text("Hello."))
    t.refused("P67", "a reader cannot comment", "forbidden", t.y, "POST", "comments", dict(doc=doc, text=MARK))
    t.refused("P54", "a reader cannot erase", "forbidden", t.y, "POST", "erase", dict(doc=doc))
    t.wait("the group", lambda: t.can("ad", "ad", "admin", g))
    t.refused("P54", "only an owner deletes a group", "forbidden", "ad", "POST", "scopes/delete", dict(scope=g))
    t.refused("P5", "an admin cannot put out the owner", "forbidden invalid still_has_access", "ad", "POST", "revoke", dict(who=t.P["o"].person, scope=t.run.ids["A"]))
    t.refused("P106", "only an admin publishes", "forbidden", t.x, "POST", "publications", dict(doc=doc))
    t.claim("P7", "an outsider is not shown a group's name", lambda: t.word not in str(t.ask("r", "GET", "scopes", space=t.run.ids["A"])[1]))
    t.claim("P8", "a stranger is told that there is no such thing", lambda: t.ask("n", "GET", "content", **doc)[0]["code"] == 404)


@episode
def invitation(t):
    g, withdrawn = t.group(), t.rng.random() < 0.3
    made = t.do(t.admin, "POST", "invitations", dict(scope=g, level="read"))
    if withdrawn:
        t.do(t.admin, "POST", "invitations/withdraw", dict(id=made["id"]))
    codes = []
    for thread in [spawn(lambda n: codes.append(t.ask(n, "POST", "join", dict(link=made["link"]))[0]["code"]), n) for n in (t.x, t.y)]:
        thread.join()
    admitted = lambda: sum(bool(t.can("o", n, "read", g)) for n in (t.x, t.y))
    t.claim("P91", "an invitation admits one person at most, and nobody once withdrawn", lambda: admitted() <= 1 - withdrawn)
    if 200 in codes and not withdrawn:
        t.claim("P92", "an acceptance completes", lambda: admitted() == 1)


@episode
def no_hosts(t):
    """A space that never had hosts, or has lost them. A writer leaves it."""
    had = t.rng.random() < 0.5
    t.admin = "o"
    s = t.do("o", "POST", "spaces", dict(name=t.word, no_hosts=not had))["space"]
    for n in t.x, t.a:
        t.grant(n, s, "write")
    doc, _ = t.put(t.x, s, "work.md", text("Hers."), "saved", create="true")
    t.arrives(["o", t.a], doc, text("Hers."))
    for host in t.do("o", "GET", "hosts", space=s):
        t.do("o", "POST", "hosts/remove", dict(space=s, host=host["device"], timeout="20s"))
    time.sleep(3)
    t.do(t.x, "POST", "revoke", dict(who="me", scope=s), ok=(200, 202))
    t.claim("P21", "without hosts too, what was saved before a removal stays", lambda: t.can("o", t.x, "read", s) is False and t.reads(["o", t.a], doc, text("Hers.")), "leaver_after_hosts_removed" * had)


# ---------------------------------------------------------------- newcomers and guests

@episode
def deleted_before_grant(t):
    """Something is deleted, moved away or replaced, and the granter has heard of that. Then a newcomer is let in, and perhaps given wider terms."""
    g, closed, no_history = t.group(**{t.a: "write"}), t.group(), t.rng.random() < 0.5
    widened = no_history and t.rng.random() < 0.4
    kept, first = t.put(t.a, g, "kept.md", text("First draft."))
    t.edit(t.a, kept, text("Second draft."))
    (deleted, v1), (moved, v2) = t.put(t.a, g, "tip.md", text("A name.")), t.put(t.admin, g, "away.md", text("Another name."))
    t.do(t.a, "DELETE", "document", **deleted)
    t.do(t.admin, "POST", "move", to_scope=closed, to_path=MARK, **moved)
    t.wait("the deletion", lambda: t.gone([t.admin], deleted) and t.get(t.admin, deleted, version=v1) and t.reads([t.admin], kept, text("Second draft.")))
    t.grant(t.x, g, "read", no_history=no_history)
    if widened:
        t.grant(t.x, g, "read")
    hidden = lambda: not t.get(t.x, deleted, version=v1) and not t.get(t.x, moved, version=v2)
    t.claim("P60", "a grant does not open what was deleted or moved away", hidden, "Y9" * widened)
    t.claim("P60 P11", "earlier versions open only with history", lambda: bool(t.get(t.x, kept, version=first)) == (widened or not no_history))
    t.put(t.a, g, "later.md", text("Later."))
    t.claim("P84 P33", "a newcomer lists and reads all that is current", lambda: sorted(t.texts(t.x, g)) == sorted([text("Second draft."), text("Later.")]))


@episode
def grant_crosses_work(t):
    """While a newcomer is let in, a writer is offline: she writes and deletes a tip, and edits a document that the granter deletes."""
    g = t.group(**{t.a: "write"})
    doc, _ = t.put(t.admin, g, "story.md", text("Old."))
    t.arrives([t.a], doc, text("Old."))
    with t.offline(t.a):
        tip, v = t.put(t.a, g, "tip.md", text("A name."), "local", create="true")
        t.do(t.a, "DELETE", "document", wait="local", **tip)
        note, _ = t.put(t.a, g, "note.md", text("A note."), "local", create="true")
        edit = t.edit(t.a, doc, text("Edited."), "local")
        t.do(t.admin, "DELETE", "document", **doc)
        t.grant(t.x, g, "read")
    t.claim("P61 P28", "a deletion wins over a concurrent edit", lambda: t.gone(["o", "ad", t.a, t.x], doc))
    t.claim("P61 P28", "that edit waits for review", lambda: all(t.get(n, doc, version=edit) == text("Edited.") and edit in str(t.ask(n, "GET", "set-aside", scope=g)[1]) for n in ("o", "ad", t.a)))
    t.claim("P33", "a newcomer gets work that crossed her grant", lambda: t.reads([t.x], note, text("A note.")))
    t.claim("P60", "a newcomer does not read what was deleted offline before her grant", lambda: not t.get(t.x, tip, version=v), "Y12")


@episode
def guest(t):
    g = t.group(**{t.a: "write"})
    doc, first = t.put(t.admin, g, "story.md", text("With a name."))
    t.edit(t.admin, doc, text("Without."))
    t.do(t.admin, "POST", "comments", dict(doc=doc, text=f"{MARK} team only"))
    made = t.do(t.admin, "POST", "shares", dict(doc=doc, who=t.P[t.x].card, level="write", confirmed=True))
    t.do(t.x, "POST", "join", dict(link=made["link"], no_wait=True))
    theirs = f"{t.run.ids['A']}/{made['group']}"
    t.wait("the copy", lambda: t.texts(t.x, theirs) == [text("Without.")])
    copy = dict(scope=theirs, resource=t.do(t.x, "GET", "documents", scope=theirs)[0]["resource"])
    t.check("P13", "a guest has no earlier version and no comment", len(t.do(t.x, "GET", "history", **copy)) == 1 and "team only" not in str(t.ask(t.x, "GET", "comments", **copy)[1]) and not t.get(t.x, doc, version=first))
    t.edit(t.x, copy, text("Without.", "The guest adds this."))
    if t.rng.random() < 0.5:
        return t.claim("P13", "a guest's edit reaches the team", lambda: t.reads(["o", t.a], doc, text("Without.", "The guest adds this.")))
    t.arrives([t.a], doc, text("Without.", "The guest adds this."))
    time.sleep(3)
    t.do(t.a, "DELETE", "document", **doc)
    t.claim("P14", "a share ends with its document", lambda: not t.gone(["o"], doc) or t.can("o", t.x, "read", theirs) is not True and t.gone([t.x], copy))


# ---------------------------------------------------------------- documents

@episode
def edits_apart(t):
    g, clash, old = t.group(**{t.a: "write", t.b: "write"}), t.rng.random() < 0.5, text("One is here.", "Two is here.", "A name is here.")
    doc, _ = t.put(t.a, g, "story.md", old)
    t.arrives([t.b], doc, old)
    with t.offline(t.b):
        t.edit(t.b, doc, old.replace(b"One is", b"Bee is"), "local")
        t.edit(t.a, doc, old.replace(b"One is" if clash else b"Two is", b"Ant is").replace(b"A name is here.\n\n", b""))
    t.wait("both edits", lambda: (t.ask(t.a, "GET", "document", **doc)[1] or {}).get("concurrent"))
    t.do(t.a, "POST", "settle", **doc)
    both = lambda: (all_ := t.texts("o", g)) and len(all_) == 1 + clash and all(b"".join(all_).count(w) == 1 for w in (b"Bee is", b"Ant is"))
    t.claim("P63", "edits merge, or one becomes a conflict copy", both)
    t.claim("P61", "everyone has the same current version", lambda: t.reads([t.a, t.b], doc, t.get("o", doc)))
    if not clash:
        t.claim("P64", "a merge revives no sentence that was cut", lambda: b"A name" not in (t.get("o", doc) or b"A name"))


@episode
def same_path(t):
    g = t.group(**{t.a: "write", t.b: "write"})
    old, _ = t.put(t.a, g, "old.md", text("Old."))
    t.do(t.a, "DELETE", "document", **old)
    t.check("P62", "a write to a deleted path begins a new document", t.put(t.a, g, "old.md", text("New."))[0] != old)
    with t.offline(t.b):
        t.put(t.b, g, "notes.md", text("Bee's."), "local", create="true")
        t.put(t.a, g, "notes.md", text("Ant's."))
    t.claim("P62", "two documents at one path are both listed", lambda: {text("Bee's."), text("Ant's.")} <= set(t.texts("o", g)), "D8")


@episode
def move(t):
    g, wide = t.group(**{t.a: "write", t.b: "write"}), t.group(**{t.a: "write", t.b: "write", t.x: "read"})
    doc, first = t.put(t.a, g, "story.md", text("First."))
    t.do(t.a, "POST", "move", to_scope=g, to_path=f"{MARK}/renamed.md", **doc)
    t.claim("P65 P56", "a rename keeps history", lambda: t.get("o", doc, version=first) == text("First."))
    t.wait("the grant", lambda: t.can(t.a, t.x, "read", wide))
    t.refused("P66", "a move to more readers asks first", "held", t.a, "POST", "move", to_scope=wide, to_path=MARK, **doc)
    t.wait("the rename", lambda: [d["path"] for d in t.ls(t.b, g) or []] == [f"{MARK}/renamed.md"])
    with t.offline(t.b):
        edit = t.edit(t.b, doc, text("First.", "For few eyes."), "local")
        t.do(t.a, "POST", "move", to_scope=wide, to_path=MARK, confirmed="true", **doc)
    t.claim("P65", "an edit does not follow a move to new readers", lambda: t.texts(t.x, wide) == [text("First.")])
    t.claim("P65 P28", "an edit that crossed a move is kept", lambda: t.get("o", doc, version=edit) == text("First.", "For few eyes."))


@episode
def conditions(t):
    g = t.group(**{t.a: "write"})
    doc, first = t.put(t.a, g, "a.md", text("One."))
    base, path = t.edit(t.a, doc, text("Two.")), dict(scope=g, path=f"{MARK}/a.md")
    t.refused("P83", "a stale base is refused", "conflict", t.a, "PUT", "content", b"x", base=first, **doc)
    t.refused("P83", "create is refused on a taken path", "conflict", t.a, "PUT", "content", b"x", create="true", **path)
    t.refused("P81", "an unknown parameter is refused", "invalid", t.a, "PUT", "content", b"x", nonsense="1", **path)
    for bad in "a/../b", "a//b", "a\\b", "a\x07", "x" * 256, "a\u202eb":
        t.refused("P127", "a bad path is refused", "invalid too_large", t.a, "PUT", "content", b"x", scope=g, path=bad)
    t.refused("P128", "a comment has a cap", "invalid too_large", t.a, "POST", "comments", dict(doc=doc, text="x" * 17000))
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as k:
        k.connect(t.P[t.a].home + "/api.sock")
        k.sendall(f"PUT /v1/content?scope={g}&path=broken HTTP/1.1\r\nHost: h\r\nContent-Length: 900000\r\n\r\n".encode() + bytes(600_000))
    t.claim("P82 P29", "a broken upload and refused writes make nothing", lambda: len(t.ls("o", g) or []) == 1)
    codes = []
    for thread in [spawn(lambda q: codes.append(t.ask(t.a, "PUT", "content", os.urandom(400_000), base=base, wait="local", **q)[0]["code"]), q) for q in (doc, path)]:
        thread.join()
    t.check("P83", "of two writes on one base, one is refused", codes.count(200) < 2, codes, "D9")


@episode
def erasure(t):
    g, whole, body = t.group(**{t.a: "write", t.b: "write"}), t.rng.random() < 0.5, t.rng.randbytes(60_000).hex().encode()
    doc, first = t.put(t.a, g, "story.txt", body + text("First."))
    t.arrives([t.b], doc, body + text("First."))
    second = t.edit(t.b, doc, body + text(f"Second {t.word}secret."))
    t.arrives([t.a, t.admin], doc, body + text(f"Second {t.word}secret."))
    t.refused("P54", "a writer cannot erase what a colleague built on", "forbidden conflict", t.a, "POST", "erase", dict(doc=doc, version=first))
    hits = lambda: (t.ask(t.a, "POST", "search", dict(query=f"{t.word}secret", scope=g))[1] or {})
    found = hits()
    t.check("P68", "search finds a word, or counts what it skipped", "hits" not in found or found["hits"] or found.get("skipped") or found.get("unread"), found)
    t.do(t.admin, "POST", "erase", dict(doc=doc, **({} if whole else dict(version=second))))
    t.claim("P51 P53", "a confirmed erasure holds everywhere", lambda: t.gone(["o", "ad", t.a, t.b], doc, version=second))
    t.claim("P68", "search forgets what is erased", lambda: hits().get("hits") == [])
    if not whole:
        t.claim("P55", "the version before an erased one becomes current", lambda: t.reads(["o", t.a, t.b], doc, body + text("First.")))


@episode
def publishing(t):
    g, how, reader = t.group(**{t.a: "write"}), t.rng.choice(["stays", "withdraw", "delete", "erase"]), t.rng.choice(OUTSIDERS)
    public = f"For everyone, {t.rng.random()}.\n".encode()
    doc, _ = t.put(t.admin, g, "story.md", public)
    made = t.do(t.admin, "POST", "publications", {"doc": doc, "as": f"story{t.rng.randrange(10**9)}.md"})
    def followed():
        e, out = t.ask(reader, "POST", "following", dict(link=made["link"]))
        return "withdrawn" if e["code"] == 404 or e["code"] == 200 and out.get("withdrawn") else t.ask(reader, "GET", "following/content", resource=made["resource"])[1]
    t.wait("the public copy", lambda: followed() == public)
    t.edit(t.admin, doc, text("A private edit."))
    if how == "stays":
        return t.claim("P106 P107", "later edits stay private", lambda: followed() == public)
    t.do(t.admin, "DELETE", "document", **doc) if how == "delete" else t.do(t.admin, "POST", "erase" if how == "erase" else "publications/withdraw", dict(doc=doc))
    t.claim("P109" if how == "withdraw" else "P110 P52", f"a public copy ends with: {how}", lambda: followed() == "withdrawn")


@episode
def light(t):
    g = t.group(lt="write")
    data = [t.rng.randbytes(size) for size in (100_000, 900_000, 900_000, 900_000)]
    docs = [t.put(t.admin, g, str(i), x)[0] for i, x in enumerate(data)]
    t.arrives(["lt"], docs[0], data[0])
    t.do("lt", "POST", "pin", dict(doc=docs[0], pinned=True))
    for doc, x in zip(docs, data):
        t.arrives(["lt"], doc, x)
    t.wait("the pinned content", lambda: not t.do("lt", "GET", "document", **docs[0]).get("online_only"))
    with t.offline("lt"):
        time.sleep(2)
        t.check("P32 P16", "a pinned document is read offline", t.do("lt", "GET", "content", **docs[0]) == data[0])
        t.edit("lt", docs[1], data[1] + b"more", "local")
        t.check("P32 P25", "a light device reads its own offline edit", t.answer("lt", "GET", "content", **docs[1])[1] == data[1] + b"more")
    t.claim("P32", "a light device lists everything, and keeps its pin", lambda: [bool(d.get("pinned") and not d.get("online_only")) for d in t.ls("lt", g) or []] == [True, False, False, False])
    t.claim("P28", "a light device's offline edit arrives", lambda: t.reads(["o"], docs[1], data[1] + b"more"))


@episode
def behind(t):
    g = t.group(**{t.x: "write"})
    with t.apart(t.x) as side:
        doc, _ = t.put(t.admin, g, "new.md", text("New."), "saved")
        time.sleep(WELL + 2)
        by_id, by_path = (t.ask(t.x, "GET", "content", **q)[0] for q in (doc, dict(scope=g, path=f"{MARK}/new.md")))
        offline = by_path.get("stale") == "no other peer is in reach" and any(f["p"] in side and f["t0"] < by_path["t1"] and f["t1"] > by_path["t0"] - WELL for f in list(t.run.faults))  # api.md
        t.check("P37", "one who is behind does not deny an ID", by_id["code"] != 404)
        t.check("P37", "one who is behind does not deny a path", by_path["code"] != 404 or offline, bug="behind_says_not_found")
        t.check("P35", "an answer that lacks a write says as of when it is", by_path["code"] != 404 or "as_of" in by_path)
        waited, out = t.ask(t.x, "PUT", "content", text("Mine."), scope=g, path=MARK, create="true", wait="replicated", timeout="1s")
        t.check("P82 P25", "a write is not replicated across a partition", waited["code"] != 200, out)


@episode
def events(t):
    g = t.group(**{t.a: "read"})
    life = t.P[t.a].life
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as k:
        k.connect(t.P[t.a].home + "/api.sock")
        k.settimeout(30)
        k.sendall(f"GET /v1/events?scope={g} HTTP/1.0\r\n\r\n".encode())
        if not any(b"ready" in line for line in k.makefile("rb", 0)):
            raise Dropped("no stream")
        made = [t.put(t.admin, g, str(i), text(i), "saved") for i in range(8)]
        for i, (doc, _) in enumerate(made):
            t.arrives([t.a], doc, text(i))
        k.settimeout(WELL)
        stream, complete = b"", lambda: b'"missed"' in stream or all(v.encode() in stream for _, v in made)
        with contextlib.suppress(TimeoutError):
            while not complete() and (more := k.recv(65536)):
                stream += more
        if t.P[t.a].life == life and not t.P[t.a].busy.locked():
            t.check("P85", "every version is an event", complete(), t.a)


# ---------------------------------------------------------------- the run

class Episodes(churn.Churn):
    def __init__(self, seed, net):
        super().__init__(seed, net)
        self.claims, self.promises, self.dropped, self.numbers = [], set(), collections.Counter(), itertools.count()
        self.plugs, self.splitting = {n: threading.Lock() for n in churn.PEOPLE}, threading.Lock()
        self.seconds = int(os.environ.get("EPISODE_SECONDS", 120))

    def judged(self, promises, what, holds, detail="", bug=None):
        self.promises.update(promises.split())
        self.cases[promises] += 1
        if not holds:
            self.flag(f"{promises} not so: {what}" + f" [{bug}?]" * bool(bug), detail, bool(bug) and bug in KNOWN)

    def setup(self):
        P = self.peers
        for name in self.hosts + churn.PEOPLE:
            self.make(name)
        for name in churn.LIGHTS:
            P[name].json("settings", "--budget", "2MB")
        self.net.until(lambda: all((s := self.must(p, "GET", "status"))["attached"] and s["directory"] >= len(self.hosts) for p in P.values()), "attach", 60)
        self.ids["A"] = self.must(P["o"], "POST", "spaces", {"name": "A"})["space"]
        for name in ["ad", "r"] + WRITERS + OTHERS:
            self.must(P[name], "POST", "join", {"link": self.must(P["o"], "POST", "grants", {"who": P[name].card, "scope": self.ids["A"], "level": "admin" if name == "ad" else "read"})["link"]})

    def player(self, names):
        while not self.stop.is_set():
            number = next(self.numbers)
            name = names[number % len(names)]
            try:
                EPISODES[name](Stage(self, name, number))
                self.cases[f"played {name}"] += 1
            except Dropped as why:
                self.dropped[f"{name}: {why}"] += 1

    def hold_claims(self, when):
        """Each claim gets until 60 s after the start, and one try at least that begins after that."""
        since, left = self.now(), list(self.claims)
        def sift(claims):
            held = {}
            for thread in [spawn(lambda part: held.update({id(c): c[3]() for c in part}), claims[i::6]) for i in range(6)]:
                thread.join()
            return [c for c in claims if not held.get(id(c))]
        while left:
            last, left = self.now() > since + HEAL, sift(left)
            if last:
                break
            time.sleep(2)
        left += sift(sift([c for c in self.claims if c not in left]))  # what held may have stopped holding
        for c in self.claims:
            stage, promises, what, test, bug = c
            asked = len(self.events)
            if c in left:
                test()
            self.judged(promises, what, c not in left, f"{stage.name}, {when}: " + "; ".join(f"{e['p']} {e['op']} {e['code']} {e.get('msg', '')[-70:]}" for e in self.events[asked:][-3:]), bug)
        self.claims = [c for c in self.claims if c not in left]
        return self.now() - since

    def play(self):
        self.setup()
        names = os.environ.get("EPISODES", ",".join(EPISODES)).split(",")
        self.rng("order").shuffle(names)
        for _ in range(6):
            self.go(self.player, names)
        if self.seed % 4:
            self.go(self.mayhem)
        time.sleep(self.seconds)
        self.stop.set()
        for thread in self.threads:
            thread.join()
        self.took = self.hold_claims("after healing")
        for n, p in self.peers.items():
            self.judged("P30", "no peer exits by itself", p.child.poll() is None and not any(f["kind"] == "died" and f["p"] == n for f in self.faults), n)
        for n in churn.PEOPLE:
            self.kill(self.peers[n])
            subprocess.run(["find", self.peers[n].home, "-name", "*.idx", "-delete"], check=True)
            self.start(self.peers[n])
        self.promises |= {"P118", "P120"}
        self.hold_claims("after a restart")
        has_mark = lambda path: subprocess.run(["grep", "-rlaF", "-D", "skip", MARK, path], capture_output=True, text=True).stdout
        for n, p in self.peers.items():
            self.judged("P115", "a log names no document or group", not has_mark(f"{self.net.TMP}/{n}.log"), n)
            if n in self.hosts:
                self.judged("P113", "a community peer's disk has no text, path or name", not has_mark(p.home), n)
                self.judged("P115", "metrics name nothing", MARK.encode() not in metrics(p), n)
        for e in self.events:
            if e["code"] == 500:
                self.flag("an internal error", f"{e['p']} {e['op']} at {e['t0']}: {e['msg']}", True)
        print("dropped:", dict(self.dropped), "\njudged:", *sorted(self.promises, key=lambda p: (p[0], int(p[1:]))))


def metrics(p):
    with socket.socket(socket.AF_UNIX) as k:
        k.connect(p.home + "/api.sock")
        k.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        return k.makefile("rb").read()


def main():
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        print(__doc__)
        sys.exit(2)
    if not os.environ.get("PROMISE_INSIDE"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, PROMISE_INSIDE="1"))
    import net
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run, keep = Episodes(int(sys.argv[1]), net), os.environ.get("PROMISE_KEEP")
    try:
        run.play()
    except (Exception, SystemExit):
        print(traceback.format_exc(), *run.broken, dict(run.found), "the run itself broke")
        sys.exit(2)
    finally:
        run.close()
        if keep:
            os.makedirs(f"{keep}/e{run.seed}.logs", exist_ok=True)
            for n in run.peers:
                shutil.copy(f"{net.TMP}/{n}.log", f"{keep}/e{run.seed}.logs")
            with open(f"{keep}/e{run.seed}.json", "w") as f:
                json.dump(dict(events=list(run.events), faults=run.faults, ids=run.ids, wall=run.wall), f)
    sys.exit(run.report())


if __name__ == "__main__":
    main()
