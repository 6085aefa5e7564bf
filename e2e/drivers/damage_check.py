#!/usr/bin/env python3
"""damage_check.py SEED: the stores of hosts and devices are damaged under load, one at a time, while others are killed, paused and cut off.

It needs what promise_check.py needs, has the same settings, and takes two minutes.
A bit is flipped, a sector is zeroed or overwritten, or a file is cut short or lost: in the log, its indexes and control file, and the search index.
The peer is running, or has been killed or stopped. Even seeds run `verify` after each damage. Odd seeds leave it to be found, and verify only at the end.
"""
import contextlib, glob, os, sys, time

sys.dont_write_bytecode = True
import ledger

WRITERS, READERS = ["o", "w1", "w2", "lt"], ["r", "x"]


class Damage(ledger.Ledger):
    def __init__(self, seed, net):
        super().__init__(seed, net, 3, WRITERS + READERS + ["cm"])

    def spoil(self, rng, p, running):
        files = sorted(f for f in glob.glob(p.home + "/store/**", recursive=True) if os.path.isfile(f) and os.path.getsize(f))
        path = rng.choice([f for f in files if f.endswith(".log")] if rng.random() < 0.65 else files)
        how = rng.choice(["flip", "zero", "noise"] + ["cut", "lose"] * (not running))
        with open(path, "r+b", 0) as f:
            used = len(f.read().rstrip(b"\0")) or 1
            for _ in range(rng.choice([1, 3, 20])):
                at = used - 1 - rng.randrange(min(used, rng.choice([20_000, 1_000_000, used])))
                if how == "flip":
                    os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)]), at)
                elif how in ("zero", "noise"):
                    size = min(rng.choice([512, 4096]), used - at // 512 * 512)
                    os.pwrite(f.fileno(), bytes(size) if how == "zero" else rng.randbytes(size), at // 512 * 512)
            if how == "cut":
                f.truncate(at)
        if how == "lose":
            os.remove(path)
        return f"{how} {os.path.relpath(path, p.home)}"

    def verify(self, p):
        e, out = self.call(p, "verify", "POST", "verify", {})
        e["found"] = out

    def damager(self):
        rng = self.rng("damage")
        while not self.stop.wait(rng.uniform(3, 7)):
            p, state = self.peers[rng.choice(self.hosts + self.people)], rng.choice(["running", "running", "killed", "stopped"])
            with p.busy:
                t0 = self.now()
                if state != "running":
                    self.kill(p) if state == "killed" else p.child.terminate()
                    p.child.wait()
                try:
                    self.faults.append(dict(kind=f"{self.spoil(rng, p, state == 'running')} of {state}", p=p.name, t0=t0, t1=self.now()))
                except FileNotFoundError:  # the running peer has just replaced that file
                    pass
                if state != "running":
                    self.start(p)
                if self.seed % 2 == 0:
                    self.stop.wait(2)
                    self.verify(p)
        for p in self.peers.values():
            with p.busy:
                self.verify(p)

    def sniper(self):
        """Random damage seldom meets a read. This zeroes the entry of a document's latest version, and reads the document at once."""
        rng = self.rng("aim")
        while not self.stop.wait(5):
            latest, p = {w["path"]: w for w in self.writes if w["scope"] == "A"}, self.peers["r"]
            edits = [w for w in latest.values() if w.get("state") == "replicated" and w["path"] != f"d{w['id']}.txt" and w["t1"] < self.now() - ledger.base.WELL - 1]
            for w in rng.sample(edits, min(1, len(edits))):
                with p.busy, contextlib.suppress(FileNotFoundError):
                    for path in glob.glob(p.home + "/store/log/*.log"):
                        with open(path, "r+b", 0) as f:
                            if (at := f.read().find(bytes.fromhex(w["version"]))) >= 0:
                                os.pwrite(f.fileno(), bytes(512), at)
                                self.faults.append(dict(kind=f"zero write {w['id']} of running", p=p.name, t0=self.now(), t1=self.now()))
                    self.read(p.name, w)

    def play(self):
        self.network(lambda name: ["--budget", "2MB"] * (name == "lt"))
        for s in "A", "A/g":
            self.scope("o", s)
            self.admit(s, "write", *WRITERS[1:])
        self.admit("A", "read", *READERS)
        self.admit("A", "comment", "cm")
        for _ in range(18):  # fills a segment, so that there is an index of it
            self.write("o", "A/g", 2_000_000, timeout="30s")
        for name in self.people:
            self.go(self.reader, name, 6)
        for name in WRITERS:
            self.go(self.writer, name, list(self.ids))
        for job in (self.eraser, "A"), (self.commenter, "cm", "A"), (self.damager,), (self.sniper,), (self.mayhem, self.hosts + self.people):
            self.go(*job)
        time.sleep(25)
        self.remove("x", "A")
        time.sleep(self.seconds - 25)
        self.finish()


if __name__ == "__main__":
    ledger.main(Damage)
