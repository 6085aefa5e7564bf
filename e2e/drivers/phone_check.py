#!/usr/bin/env python3
"""phone_check.py SEED: two phones in Chromium write, read and search beside laptops, while browsers, their bridge and hosts are killed, paused and cut off.

It needs what promise_check.py needs, Chromium, and about five minutes. PHONE_SITE=DIR uses that build of the app, and the other settings are the same.
Requests go through the functions that the app's pages call. The phones share the bridge's network namespace, and reach it on loopback.
Each is linked to one of its person's two spaces. ph2 is retired half-way. ph1 is destroyed at the end, as soon as it says that nothing is only on the phone.
"""
import base64, itertools, json, os, queue, signal, subprocess, sys, threading, time

sys.dont_write_bytecode = True
import ledger

BRIDGE, DOOR, SITE, PHONES = "h3", "127.0.0.1:7412", 8080, {"ph1": "w1", "ph2": "w2"}
STATUS = dict(invalid=400, forbidden=403, not_found=404, conflict=409, closed=0, in_doubt=0)
REQUEST = """async (url, q, body) => {
  const { call, upload, downloadAddress } = await import('/api.js');
  const current = async () => (await call('overview')).spaces.some((s) => s.state === 'in sync');
  const get = async () => {
    const { scope, resource, version } = q.path ? await call('document', q) : q;
    const file = await fetch(await downloadAddress('download', { scope, resource, version }));
    return btoa(Array.from(new Uint8Array(await file.arrayBuffer()), (b) => String.fromCharCode(b)).join(''));
  };
  const put = () => upload({ scope: q.scope, path: q.path, replace: Boolean(q.base) }, new Blob([Uint8Array.from(atob(body), (c) => c.charCodeAt(0))]));
  const before = !body && ['content', 'documents', 'search'].includes(url) && await current().catch(() => false);
  const answer = await (body ? put() : url === 'content' ? get() : call(url, q)).then((out) => ({ out }), (e) => ({ err: e.code ?? 'closed', msg: e.message }));
  return { ...answer, current: before && await current().catch(() => false) };
}"""


class Phone:
    """A browser, spoken to over the pipes of the DevTools protocol."""

    def __init__(self, name, home, enter):
        self.name, self.home, self.enter = name, home, enter
        self.busy, self.sending, self.ids, self.waiting, self.session = threading.Lock(), threading.Lock(), itertools.count(1), {}, None

    def open(self):
        self.session = None
        flags = "--headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --disable-component-update --no-proxy-server --remote-debugging-pipe"
        self.child = subprocess.Popen([*self.enter, "sh", "-c", 'exec "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh", "chromium", *flags.split(), f"--user-data-dir={self.home}",
                                       "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        self.child.kill = lambda: self.signal(signal.SIGKILL)
        ledger.base.spawn(self.listen, self.child.stdout)
        tab = self.send("Target.createTarget", url=f"http://127.0.0.1:{SITE}/")
        self.session = self.send("Target.attachToTarget", targetId=tab["targetId"], flatten=True)["sessionId"]

    def signal(self, number):
        if self.child.poll() is None:
            os.killpg(self.child.pid, number)

    def listen(self, pipe):
        rest = b""
        while data := pipe.read1():
            *messages, rest = (rest + data).split(b"\0")
            for m in map(json.loads, messages):
                if m.get("id") in self.waiting:
                    self.waiting.pop(m["id"]).put(m.get("result", {}))
        for id in list(self.waiting):
            self.waiting.pop(id).put({})

    def send(self, method, session=None, **params):
        id = next(self.ids)
        answer = self.waiting[id] = queue.Queue()
        try:
            with self.sending:
                self.child.stdin.write(json.dumps(dict(id=id, method=method, params=params, **({"sessionId": session} if session else {}))).encode() + b"\0")
                self.child.stdin.flush()
            return answer.get(timeout=60)
        except (OSError, queue.Empty):
            return {}

    def request(self, url, q=None, body=b""):
        arguments = json.dumps([url, q or {}, base64.b64encode(body).decode()])
        reply = self.send("Runtime.evaluate", self.session, expression=f"({REQUEST})(...{arguments})", awaitPromise=True, returnByValue=True) if self.session else {}
        return reply.get("result", {}).get("value") or dict(err="closed", msg="no answer", current=False)


class Phones(ledger.Ledger):
    def __init__(self, seed, net):
        super().__init__(seed, net, 4, ["o", *PHONES.values()])

    def start(self, p):
        if p.name not in PHONES:
            return super().start(p)
        p.open()
        assert self.within(180, lambda: "out" in p.request("stage")), f"{p.name} does not start"

    def call(self, p, op, method, url, body=b"", query=None, **note):
        """The pages are given no date with an answer. It counts as current if the app says "in sync" before and after."""
        if p.name not in PHONES:
            return super().call(p, op, method, url, body, query, **note)
        e = dict(note, p=p.name, op=op, t0=self.now())
        answer = p.request(url, body) if isinstance(body, dict) else p.request(url, query, body)
        out = answer.pop("out", None)
        e.update(answer, t1=self.now(), code=STATUS.get(answer["err"], 503) if "err" in answer else 200, **({} if answer["current"] else {"as_of": -1e9}))
        self.events.append(e)
        return e, base64.b64decode(out) if (method, url, e["code"]) == ("GET", "content", 200) else out

    def link(self, name, person):
        p = self.peers[name] = Phone(name, f"{self.net.TMP}/{name}", self.wires.enter(BRIDGE))
        self.start(p)
        asked = p.request("setup/request")["out"]
        answer = self.must(self.peers[person], "POST", "devices", dict(request=asked["request"], name=name, spaces=[self.ids["A"]]))["answer"]
        assert "out" in (linked := p.request("setup/link", dict(answer=answer))), linked
        self.granted["A"].append(name)
        assert self.within(90, lambda: self.read(name, self.writes[0], op="setup")["code"] == 200), f"{name} gets nothing"

    def unsaved(self, name):
        return next((s.get("unsaved", 0) for s in self.peers[name].request("overview").get("out", {}).get("spaces", [])), None)

    def retire(self, name):
        by = PHONES[name]
        e, _ = self.call(self.peers[by], "cut", "POST", "devices/retire", dict(device=name), to=name, scope="A")
        assert e["code"] in (200, 202), e
        self.fact("heard", by, to=name, scope="A")

    def setup(self):
        site = os.environ.get("PHONE_SITE") or f"{self.net.TMP}/site"
        if not os.path.isdir(site):
            subprocess.run([self.net.build("harborline-phone"), "build", site], check=True)
        self.server = subprocess.Popen([*self.wires.enter(BRIDGE), sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", site, str(SITE)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.network()
        bridge = self.peers[BRIDGE]
        self.kill(bridge)
        bridge.life += 1
        bridge.child = subprocess.Popen([*self.wires.enter(BRIDGE), self.binary, "--home", bridge.home, "serve", "--bridge", DOOR, "--bridge-listen", DOOR], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        bridge.pid = bridge.child.pid  # later starts remember the options
        time.sleep(10)
        for person in PHONES.values():  # so that they fetch the directory with the bridge
            self.kill(self.peers[person])
            self.start(self.peers[person])
        for s in "AB":
            self.scope("o", s, hosts=[self.peers[h].card for h in self.hosts[:3]])
            self.admit(s, "write", *PHONES.values())
            self.write("o", s, 100, timeout="30s")
        for name, person in PHONES.items():
            self.link(name, person)

    def play(self):
        self.setup()
        for name in self.people + list(PHONES):
            self.go(self.writer, name, ["A"] if name in PHONES else ["A", "A", "B"], 0.7)
            self.go(self.reader, name, 2)
        for job in (self.eraser, "A"), (self.mayhem, self.hosts):
            self.go(*job)
        rng = self.rng("browsers")
        for turn in range(4):
            time.sleep(rng.uniform(15, 25))
            self.disturb(rng, "ph1" if turn % 2 else rng.choice(list(PHONES)), ["kill"] if turn % 2 else ["kill", "stop"])
            if turn == 1:
                self.retire("ph2")
        time.sleep(10)
        self.stop.set()
        for t in self.threads:
            t.join()
        self.wires.unplug(BRIDGE)
        last = self.write("ph1", "A", 200_000)
        self.kill(self.peers["ph1"])
        self.start(self.peers["ph1"])
        count = self.within(60, lambda: (n := self.unsaved("ph1")) is not None and [n])
        self.claim("P144 a phone writes offline, and after a kill still counts that as only on the phone", "version" in last and count and count[0], (last, count))
        self.wires.unplug(BRIDGE, False)
        self.claim("B5 P144 a phone's work is saved within 60 s of a heal", self.within(ledger.base.HEAL, lambda: self.unsaved("ph1") == 0), "ph1")
        self.kill(self.peers["ph1"])
        self.gone.add("ph1")
        self.claim("P68 a browser's storage has no word of a text unencrypted", not self.on_disks([dict(id=1, needle=ledger.MARK.encode().hex())])["ph1"], "ph1")
        for w in self.writes:
            w["kept"] = w["p"] == "ph1" and "version" in w
        self.finish()

    def close(self):
        super().close()
        if hasattr(self, "server"):
            self.server.kill()


if __name__ == "__main__":
    ledger.main(Phones)
