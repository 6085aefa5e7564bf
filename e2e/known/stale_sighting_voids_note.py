#!/usr/bin/env python3
"""Of five hosts, E is cut off. A reboots, and is proven by the other three. Later C and D go down, and A is killed and starts again with its note, as E returns. operating.md: a peer that is killed and
starts within an hour needs nobody, and P31: three of five deliver. The space waits for `host release`. Cause: E last met the process from before A's reboot, which is not in the note's line of runs.
Book.Recognises takes that older run for an outsider, and Copy.disinherit drops the proof. --control: A does not reboot first."""
import glob, os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
def power_cut(p): p.kill(); [os.remove(note) for note in glob.glob(f"/dev/shm/*{p.device}")]
hosts, (owner, colleague) = network(5, "owner", "colleague"); a, b, c, d, e = hosts; s = space(owner, "paper", hosts); admit(owner, colleague, s, "write")
owner.put(f"{s}:a", b"a", "--wait", "replicated"); until(lambda: colleague.has(f"{s}:a", b"a"), "she reads", 20); time.sleep(12); partition(e)
if not CONTROL: power_cut(a); a.start()
time.sleep(20); need("cannot tell" not in a.say("status")[1], "A is proven"); c.kill(); d.kill(); a.kill(); partition(); time.sleep(2); a.start(); time.sleep(65); owner.put(f"{s}:news", b"news", "--new")
verdict(["three of five hosts are up, and deliver nothing: " + a.say("status")[1].splitlines()[-1]] * (not within(20, lambda: colleague.has(f"{s}:news", b"news"))), "it is delivered")
