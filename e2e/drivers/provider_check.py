#!/usr/bin/env python3
"""provider_check.py SEED: all the community peers of one provider are lost under load, and written off. Then a space loses its majority.

It needs what promise_check.py needs, has the same settings, and takes about five minutes.
Seeds that are 3 modulo 4 have 24 community peers, so five hosts. The others have 12, so three. There are four providers.
The second loss takes most of a space's hosts, or in odd seeds all, and its owner runs `host replace`. Someone is removed before each loss and after the last.
In seeds that are 0 modulo 3 the lost peers then come back with their old disks.
"""
import collections, sys, time

sys.dont_write_bytecode = True
import ledger

OWNERS, LEAVERS, REPAIR = {"A": "o", "B": "o2"}, ["x", "y", "z"], 30 + ledger.base.HEAL


def provider(host):
    return f"firm{int(host[1:]) % 4}"


class Providers(ledger.Ledger):
    def __init__(self, seed, net):
        super().__init__(seed, net, 24 if seed % 4 == 3 else 12, [*OWNERS.values(), "w1", "lt", "r", "n", *LEAVERS])

    def spread(self):
        for s in OWNERS:
            hosts = self.within(20, lambda: self.hosting(s))
            self.claim("P140 no provider has half of a space's hosts", 2 * max(collections.Counter(map(provider, hosts)).values()) < len(hosts), (s, hosts))

    def lose(self, hosts):
        self.faults.append(dict(kind="lose", p=",".join(hosts), t0=self.now(), t1=self.now()))
        self.gone |= set(hosts)
        for h in hosts:
            self.kill(self.peers[h])

    def whole(self, s, count):
        return len(hosts := self.hosting(s)) >= count and len(hosts) % 2 and not set(hosts) & self.gone

    def replace(self, s):
        p = self.peers[OWNERS[s]]
        r = p.run("host", "replace", self.ids[s], "--recovery-file", f"{self.net.TMP}/{p.name}.code", "--yes")
        self.fact("replace", p.name, exit=r.returncode, said=(said := (r.stdout + r.stderr).decode()))
        return said

    def write_off(self, rng):
        firm = provider(rng.choice(self.hosting("A")))
        self.lose([h for h in self.hosts if provider(h) == firm])
        operators, lost = rng.sample(sorted(set(self.hosts) - self.gone), 2), {self.peers[h].device for h in self.gone}
        self.net.until(lambda: all(lost <= {x["device"] for x in self.ask(h, "network")["peers"] if x["state"] == "down"} for h in operators), "the provider is seen to be down", 300)
        sign = lambda h: self.peers[h].run("network", "write-off", firm, "--yes").returncode
        first = sign(operators[0])
        time.sleep(35)
        self.claim("P141 one operator cannot write a provider off", first == 3 and set(self.hosting("A")) & self.gone, first)
        second, t0 = sign(operators[1]), self.now()
        whole = self.within(REPAIR, lambda: all(self.whole(s, 3) for s in OWNERS))
        self.claim("P141 two can, and its hosts are replaced", second == 0 and whole, (second, self.now() - t0, [self.hosting(s) for s in OWNERS]))

    def play(self):
        rng = self.rng("losses")
        self.network(lambda name: ["--provider", provider(name)] if name in self.hosts else ["--budget", "2MB"] * (name == "lt"))
        self.net.until(lambda: all(x["provider"].startswith("firm") for h in self.hosts for x in self.ask(h, "network")["peers"]), "the names spread", 60)
        for s, owner in OWNERS.items():
            self.kill(self.peers[owner])  # so that it fetches the directory with the names
            self.start(self.peers[owner])
            time.sleep(3)
            self.scope(owner, s)
            self.admit(s, "write", "w1", "lt")
            self.admit(s, "read", *LEAVERS)
            self.admit(s, "comment", "r")
            self.go(self.writer, owner, [s], 1)
        for job in [(self.reader, n, 1.5) for n in self.people if n != "n"] + [(self.writer, n, list(OWNERS), 1) for n in ("w1", "lt")]:
            self.go(*job)
        self.go(self.eraser, "A")
        self.go(self.commenter, "r", "A")
        self.go(self.mayhem, ["w1", "lt", "r", *LEAVERS])
        self.spread()
        time.sleep(12)
        before, said = self.hosting("A"), self.replace("A")
        self.claim("P142 host replace changes nothing while most hosts answer", self.hosting("A") == before, said)
        self.remove("x", "A")
        self.write_off(rng)
        self.spread()
        time.sleep(12)
        self.remove("y", "A")
        hosts = self.hosting("A")
        self.lose(hosts if self.seed % 2 else rng.sample(hosts, len(hosts) // 2 + 1))
        time.sleep(15)
        for s in OWNERS:
            if 2 * len(set(hosts := self.hosting(s)) & self.gone) >= len(hosts):
                said = self.replace(s)
                self.claim("P142 host replace gives a space that lost its majority new hosts", self.within(ledger.base.HEAL, lambda: self.whole(s, 3)), (s, self.hosting(s), said))
        self.claim("P142 writes are then replicated again", self.within(ledger.base.HEAL, lambda: self.write("o", "A", 100).get("state") == "replicated"), self.ask("o", "status"))
        self.remove("z", "A")
        self.admit("A", "read", "n")
        self.go(self.reader, "n")
        if self.seed % 3 == 0:
            for h in sorted(self.gone):
                self.start(self.peers[h])
            self.gone.clear()
        time.sleep(25)
        self.finish()


if __name__ == "__main__":
    ledger.main(Providers)
