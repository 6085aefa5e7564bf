#!/usr/bin/env python3
"""neighbour_check.py SEED: newcomers fetch a backlog from colleagues' devices, since the hosts are slow, and two of them are removed meanwhile.

It needs what relay_check.py needs, has the same settings, and takes three minutes.
x is removed while it reaches only devices. y is removed while it and the lenders are cut off, so that only their lease of 15 s can stop them.
What each of the two receives is counted by the kernel. Then the lenders are killed and paused. Bundles go to u, who has no network, and are asked for the removed.
"""
import subprocess, sys, time

sys.dont_write_bytecode = True
import ledger

LENDERS, LEASE = ["l1", "l2"], 15
IN_FLIGHT, QUIET, CHATTER = 2, 8, 60_000  # seconds for what was already sent to arrive; seconds of counting; bytes allowed in those, far less than one document


class Neighbours(ledger.Ledger):
    def __init__(self, seed, net):
        super().__init__(seed, net, 3, ["o", "w1", *LENDERS, "n", "x", "y", "u"])

    def inside(self, name, command):
        subprocess.run([*self.wires.enter(name), *command.split()], check=True)

    def received(self, name):
        with open(f"/proc/{self.peers[name].pid}/net/dev") as f:
            return next(int(line.split()[1]) for line in f if "eth0:" in line)

    def fetched(self, name):
        return (self.ask(name, "status").get("neighbours") or {}).get("bytes_fetched", 0)

    def borrow(self, name):
        self.admit("A", "read", name)
        assert self.within(60, lambda: self.fetched(name) > 1_000_000), f"{name} fetched nothing from a neighbour"

    def silence(self, promise, name):
        time.sleep(IN_FLIGHT)
        before = self.received(name)
        time.sleep(QUIET)
        self.claim(promise, (got := self.received(name) - before) < CHATTER, f"{name} received {got} bytes")

    def bundle(self, by, to):
        e, out = self.call(self.peers[by], "export", "GET", "bundle", query=dict(space=self.ids["A"], who=self.peers[to].person), to=to)
        return out if e["code"] == 200 else None

    def open(self, name, bundle):
        return self.call(self.peers[name], "import", "POST", "bundle", bundle)[0]["code"] == 200

    def removal_that_lenders_hear(self):
        self.borrow("x")
        self.go(self.reader, "x")
        for h in self.hosts:
            self.inside("x", f"ip route add blackhole {self.wires.ip(h)}")
        self.remove("x", "A")
        heard = lambda: {e["p"] for e in list(self.events) if e["op"] == "heard"}
        assert self.within(30, lambda: heard() >= set(self.members("A")) - {"u"}), "the removal did not spread"
        self.silence("B3 P135 a neighbour that has heard of a removal sends no more", "x")
        for by in LENDERS:
            self.claim("B3 P137 no bundle is made for someone who was removed", not self.bundle(by, "x"), by)
        for h in self.hosts:
            self.inside("x", f"ip route del blackhole {self.wires.ip(h)}")

    def removal_that_lenders_miss(self):
        self.borrow("y")
        self.go(self.reader, "y")
        self.faults.append(f := dict(kind="partition", p="y and the lenders", t0=self.now(), t1=1e9))
        self.wires.split(["y", *LENDERS])
        cut, before = self.remove("y", "A"), self.received("y")
        assert cut["code"] == 200, "the removal was not confirmed"
        time.sleep(max(0, cut["t1"] + LEASE - self.now()))
        assert self.received("y") - before > 5 * CHATTER, "the lenders sent nothing under their lease"
        self.silence("P15 P135 a neighbour that is cut off stops when its lease ends", "y")
        assert {b for w in self.backlog for b in w["blobs"]} - set(self.ask("y", "blobs")), "nothing was left to send"
        for by in LENDERS:
            self.claim("P15 P137 no bundle is made without a lease", not self.bundle(by, "y"), by)
        self.wires.split([])
        f["t1"] = self.now()

    def bundles(self, old, doomed):
        fresh = self.write("o", "A", 300, timeout="20s")
        new, rng = self.bundle("o", "u"), self.rng("bundle")
        at = rng.randrange(len(new))
        self.claim("P137 a bundle opens only for its addressee", not self.open("n", new) and not self.open("x", new), "n, x")
        self.claim("P137 a damaged bundle is refused", not self.open("u", new[:at]) and not self.open("u", new[:at] + bytes([new[at] ^ 1]) + new[at + 1:]), at)
        opened = [self.open("u", b) for b in ([old, new, old, new] if self.seed % 2 else [new, old])]
        self.kill(self.peers["u"])
        self.start(self.peers["u"])
        lacks = [w["id"] for w in [fresh, *self.backlog] if self.read("u", w, True)["code"] != 200]
        self.claim("P137 a bundle carries the space, and that outlasts a kill", all(opened) and not lacks, (opened, lacks))
        barred = {b for w in self.writes if w["scope"] == "A/g" for b in w.get("blobs") or []}
        for name in "u", "n":
            self.claim("B2 P135 P137 nothing of a closed group is passed on", not barred & set(self.ask(name, "blobs")) and not self.on_disks(self.secrets)[name], name)
        can = self.ask("u", "can", who=self.peers["x"].person, level="read", target=self.ids["A"])
        self.claim("P138 a bundle tells of removals and erasures, and an old one undoes neither", can.get("allowed") is False and self.read("u", doomed)["code"] != 200, can)

    def play(self):
        self.network(lambda name: ["--no-neighbours"] if name in ("o", "w1", "u") else ["--neighbour-rate", "300KB"] * (name not in self.hosts))
        self.scope("o", "A")
        self.peers["o"].json("space", "lease", "A", f"{LEASE}s")
        self.scope("o", "A/g")
        for s in self.ids:
            self.admit(s, "write", "w1", LENDERS[0])
            self.admit(s, "read", LENDERS[1])
        self.admit("A", "read", "u")
        self.wires.unplug("u")
        secret = [self.write("o", "A/g", 500_000, timeout="30s") for _ in range(6)]
        self.secrets = [dict(id=w["id"], needle=self.needle(self.peers["o"], "h0", w["blobs"][0], w["resource"])) for w in secret]
        doomed, *self.backlog = [self.write("o", "A", 500_000, timeout="30s") for _ in range(90)]
        self.net.until(lambda: all(set(self.ask(n, "blobs")) == set(self.ask("o", "blobs")) for n in ["w1", *LENDERS]), "the lenders have it all", 90)
        assert self.on_disks(self.secrets)[LENDERS[0]], "the search of the disks finds nothing even on a member's"
        old = self.bundle("o", "u")
        self.erase(doomed)
        for name in self.hosts + LENDERS:  # With no host in reach, devices ignore the neighbours' rate.
            self.inside(name, "tc qdisc add dev eth0 root tbf rate 2mbit burst 16k latency 200ms")
        for job in [(self.writer, n, list(self.ids), 1) for n in ("o", "w1", LENDERS[0])] + [(self.reader, n) for n in ["w1", *LENDERS]] + [(self.eraser, "A")]:
            self.go(*job)
        self.removal_that_lenders_hear()
        self.removal_that_lenders_miss()
        self.borrow("n")
        self.go(self.reader, "n")
        self.go(self.mayhem, LENDERS)
        self.go(self.mayhem, ["n", "h0"])
        time.sleep(30)
        self.stop.set()
        for t in self.threads:
            t.join()
        for name in self.hosts + LENDERS:
            self.inside(name, "tc qdisc del dev eth0 root")
        self.bundles(old, doomed)
        self.wires.unplug("u", False)
        self.finish()


if __name__ == "__main__":
    ledger.main(Neighbours)
