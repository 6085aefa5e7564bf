#!/usr/bin/env python3
"""relay_check.py SEED: a space whose hosts have too little uplink for its 22 readers, so that relays carry its writes.

Run as root, with HARBORLINE=BINARY (or in the project's checkout). It needs what promise_check.py needs, tc, and about three minutes.
Relays are killed, paused and cut off. Readers are removed, some while they are cut off together with the relays. Some readers are light.
It judges B3, B5, P15, P20, P31, P33, P35, P113 and the part of P114 about disks. Seeds that are 0 modulo 4 have no faults but the removals.
Exits 1 on a violation, and 2 if the run broke or no relay carried anything. PROMISE_KEEP=DIR keeps the record (rSEED.json).
"""
import json, os, signal, subprocess, sys, time, traceback

sys.dont_write_bytecode = True
import churn_check as churn
from churn_check import HEAL, WELL, base

READERS, SIZE = [f"r{i}" for i in range(22)], 60_000
LEAVERS, LIGHT = READERS[:4], READERS[-3:]
churn.PEOPLE[:] = ["o", "w1", *READERS]
churn.WITHOUT.add("full")


class Relays(churn.Churn):
    def setup(self):
        P = self.peers
        for name in self.hosts + churn.PEOPLE:
            self.make(name)
        for name in LIGHT:
            P[name].json("settings", "--budget", "2MB")
        self.net.until(lambda: all((s := self.must(p, "GET", "status"))["attached"] and s["directory"] >= len(self.hosts) for p in P.values()), "attach", 60)
        self.space = self.ids["A"] = self.must(P["o"], "POST", "spaces", {"name": "A"})["space"]
        for name in ["w1", *READERS]:
            self.must(P[name], "POST", "join", {"link": self.must(P["o"], "POST", "grants", {"who": P[name].card, "scope": self.space, "level": "write" if name == "w1" else "read"})["link"]})
        named = lambda url: [n for n, p in P.items() if p.device in str(self.must(P["o"], "GET", url, query=dict(space=self.space)))]
        self.net.until(lambda: named("relays"), "the space gets relays", 90)
        self.relays, self.keepers = named("relays"), named("hosts")
        for name in self.keepers:
            subprocess.run([*self.wires.enter(name), *"tc qdisc add dev eth0 root tbf rate 3mbit burst 16k latency 200ms".split()], check=True)

    def writer(self):
        while not self.stop.wait(0.7):
            self.write(self.peers["w1"], "A", None, SIZE, "replicated", "10s")

    def follower(self, name):
        """Notes when each write is first listed, and judges answers that are given as current."""
        p, seen = self.peers[name], self.seen.setdefault(name, {})
        while not self.over.wait(1):
            e, out = self.call(p, "ls", "GET", "documents", query=dict(scope=self.space))
            if e["code"] == 200:
                for d in out:
                    seen.setdefault(d["resource"], e["t1"])
                self.cases["lists judged"] += 1
                short = [w["id"] for w in list(self.saved) if w["state"] == "replicated" and w["t1"] < min(e["t0"], e.get("as_of", 1e9)) - WELL and w["resource"] not in seen]
                if short:
                    self.flag("P35 an answer lacks what all hosts had 10 s before", f"{name} at {e['t0']}, as of {e.get('as_of')}: writes {short[:5]}")

    def remover(self):
        rng = self.rng("remover")
        for name in LEAVERS:
            if self.stop.wait(rng.uniform(12, 20)):
                return
            f = self.seed % 4 and rng.random() < 0.5 and self.note("partition", None, side=[name, *self.relays])
            if f:
                self.wires.split(f["side"], "drop")
            self.cut("o", name)
            if f:
                self.stop.wait(4)
                self.wires.split([])
                f["t1"] = self.now()

    def mayhem(self):
        rng, sent = self.rng("faults"), lambda n: self.call(self.peers[n], "status", "GET", "status")[1]["bytes_sent"]
        self.stop.wait(25)
        while not self.stop.wait(rng.uniform(5, 12)):
            name = max(self.relays, key=sent) if rng.random() < 0.7 else rng.choice(self.relays)
            self.carried = max(self.carried, sent(name))
            if self.seed % 4:
                self.fault(dict(kind=rng.choice(["kill", "stop"]), p=name, at=0, length=rng.uniform(3, 15)))

    def play(self):
        P, self.seen, self.carried = self.peers, {}, 0
        self.setup()
        for name in READERS:
            base.spawn(self.follower, name)
        for job in self.writer, self.remover, self.mayhem:
            self.go(job)
        time.sleep(self.seconds)
        self.stop.set()
        for t in self.threads:
            t.join()
        healed, out = self.now(), {c["to"]: c for c in self.cuts if c["confirmed"]}
        stay = [n for n in READERS if n not in LEAVERS]
        blobs = lambda n: set(self.must(P[n], "GET", "blobs"))
        wrong = lambda: [n for n in stay + self.keepers if n not in LIGHT and blobs(n) != blobs("w1")] + [n for n in [*out, *self.relays] if blobs(n)]
        while wrong() and self.now() < healed + HEAL:
            time.sleep(1)
        self.took = self.now() - healed
        for n in wrong():
            self.flag("B5 P20 P33 holdings are not exact 60 s after healing", n)
        time.sleep(2)
        self.over.set()
        for w in self.saved:
            for n in stay:
                self.cases["deliveries"] += 1
                if (late := self.seen[n].get(w["resource"], 1e9) - w["t0"]) > WELL + 1:  # a list is asked for each second
                    self.flag("P31 a write is not listed within 10 s", f"write {w['id']} of {w['t0']:.0f} on {n} after {late:.0f} s")
            for n, c in out.items():
                if w["t0"] > c["t1"] + 1 and w["resource"] in self.seen[n]:
                    self.flag("B3 P15 a removed reader got a later write", f"{n}: write {w['id']}")
        for w in self.saved[::10]:
            for n in LIGHT + stay[:3]:
                if self.call(P[n], "get", "GET", "content", query=dict(scope=self.space, resource=w["resource"]))[1] != churn.wording(w):
                    self.flag("B4 a saved write cannot be read", f"{n}: write {w['id']}")
        disks = self.on_disks([dict(id=w["id"], needle=self.needle(P["o"], self.keepers[0], w["blobs"][0], w["resource"])) for w in self.saved[::5]])
        assert disks[self.keepers[0]], "the search of the disks finds nothing even on a host"
        for n in self.hosts:
            if n not in self.keepers and disks[n]:
                self.flag("P113 P114 ciphertext is on the disk of a peer that is no host", n)
        self.cases["kB that the busiest relay sent"] = self.carried // 1000
        assert self.carried > 10 * SIZE, "no relay carried anything"


def main():
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        print(__doc__)
        sys.exit(2)
    if not os.environ.get("PROMISE_INSIDE"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, PROMISE_INSIDE="1"))
    import net
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run, keep = Relays(int(sys.argv[1]), net), os.environ.get("PROMISE_KEEP")
    try:
        run.play()
    except (Exception, SystemExit):
        print(traceback.format_exc(), *run.broken, {k: v[:5] for k, v in run.found.items()}, "the run itself broke")
        sys.exit(2)
    finally:
        run.close()
        if keep:
            os.makedirs(keep, exist_ok=True)
            with open(f"{keep}/r{run.seed}.json", "w") as f:
                json.dump(dict(events=list(run.events), faults=run.faults, writes=run.writes), f)
    sys.exit(run.report())


if __name__ == "__main__":
    main()
