#!/usr/bin/env python3
"""A space has no hosts, and its owner's story is saved on the device of Ben, a reader. She loses her only computer, recovers on a new one and retires the old one.
The story is then disputed. --control: Ben is a writer."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (owner, ben) = network(1, "owner", "ben")
s = owner.json("space", "create", "paper", "--no-hosts")["space"]; admit(owner, ben, s, "write" if "--control" in sys.argv else "read"); D, TEXT = s + ":story.md", b"A story.\n"
need(owner.put(D, TEXT)["state"] != "local", "it is saved"); until(lambda: ben.has(D, TEXT), "Ben reads", 30); time.sleep(10); owner.kill(); time.sleep(5)
new = Node("new", peer=hosts[0], make=lambda p: p.say("recover", owner.recovery, "--peer", hosts[0].card)); time.sleep(3)
retire = lambda: new.say("device", "retire", owner.device, "--keep", "all", "--yes", "--recovery-file", owner.recovery)[0]
need(retire() in (0, 3), "she retires it"); need(new.say("join", ben.json("space", "list")[0]["link"])[0] == 0, "she joins by Ben's link")
until(lambda: new.json("status")["spaces"][0]["state"] == "in sync", "the space arrives", 40); time.sleep(5); need(retire() in (0, 3), "the retirement is finished"); time.sleep(15)
current = within(20, lambda: ben.has(D, TEXT) and new.has(D, TEXT)); print("her get:", new.say("get", D))
verdict(["a story that was saved long before has no current text"] * (not current), "the story stays")
