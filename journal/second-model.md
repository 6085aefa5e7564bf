# A second model of the rules, and fresh seeds

Rule set 3 and void records were new, and the two models that checked them were written beside the code. So `experiments/rulesmodel` was written
from `docs/reference/rules.md` alone. It compares what is well formed, live grants, owners, the policy, hosts, levels and membership,
in random orders, with and without void records. It does not model entitlement, clean epochs or who may open a key.

The first run differed in 15 of 3,000 histories, all for one reason. The page said that a void succession's rival "ends its own seats".
It ends only those of people whom it does not list. The code was right, and the page now says so.
A run of 200,000 then differed twice, through the model's misreading of rule 4: a seat that has ended fences an owner's cut even if that has a `via`.

Agreeing with the page is not being safe. A search in which one person signs anything, with any past, found at its third seed that
one host could appoint another: it enrolled two more devices, and was then most of the hosts.

| Option | Why not, or why |
|---|---|
| Allow a host one device | Rule sets 1 and 2 allow several, and are released |
| Ask for two approvals | Two devices of one person give them |
| **Count people** | Chosen. Only rule 15 changes |

Hosts that resigned could still appoint one if they were once a majority. Making a resignation end later appointments would let any one host
undo all that it had approved, by claiming an old past. Only the hosts' votes can tell the two apart, so [they now do](late-cuts.md#hosts-that-resigned).

## What fresh seeds found

Five of the first 90 seeds failed. Every change to the protocol reshuffles them all, so a seed that passes shows little. Most fixes have a test of their own.

| Fault | Cause |
|---|---|
| One cut-off host found a confirmed succession void | The rival claimed a past in which that host was the only one, and its later vote was counted for that time |
| A saved write was erased | Its author handed it over to a retired laptop's host, and did not start again when that turned out to be none |
| A removed device kept its scope for ever | It asked two hosts whose appointment it could never see confirmed, and the gate sent them nothing |
| A dismissed host kept its scope for ever | Hosts do not confirm a version in doubt to each other, so none could say that most had it |
| A full host called itself current | It doubted the new hosts, and so ignored their word that they had kept items back |
| One host called a cut confirmed | The cut changed the hosts for the asker. For that host it only repeated a dismissal, so it had never been pending |
| A dismissed host never came to rest | A peer's word made records void, the votes put them back, and the word was taken again |

Three failures were newcomers whose first copy came from the retired laptop. The lease assumes that away, and the schedule already did for wiped peers.
It now does for newcomers too. Such a device [now finds its way back](late-cuts.md#a-first-copy-from-a-thief).
