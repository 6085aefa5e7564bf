# The promises, checked from outside

A model that wrote none of the product ran [the drivers](../e2e/drivers/README.md) on real processes, and judged what clients sent and got back.
All runs shared three cores of a 32-core machine, two or three at a time, and the later ones also with CI. "Load" is that machine's load average.

## Four new drivers

No driver covered neighbours, bundles, providers, `host replace`, damaged disks, phones, commenters or the search index. We could have added those to the old drivers, but that would have changed what their seeds play.
So four new ones share simple clients and one judge. Each document has one author, so the judge needs no model of merging.

- A removed device hides what it is sent, so its own answers prove little. The neighbours' driver counts its bytes in the kernel.
- The lenders' rate was meant to keep a backlog going past the lease. With no host in reach devices ignore that rate, and nothing was left to send. Their links are now capped.
- Random damage met a read once in six runs. Damage that is aimed at the version about to be read showed the same fault 11 times in one.
- A phone's pages get no date with an answer. One counts as current if the app says "in sync" before and after.

## Each check was seen to fail

| How | Checks that noticed |
|---|---|
| Bugs planted in a copy of the product | Sending after a removal, past the lease or from a closed group, by neighbour and by bundle. Damaged and empty bundles. Old lists and searches, erased documents, holdings, lost writes, words on disk. Placement, write-off, `host replace`, and a phone's saving |
| A driver rigged to do the wrong thing itself | Commenters, suggestions and the inbox. A bundle's addressee and its news. A needless `host replace`, a peer's exit, a phone's count of unsaved work and its storage |
| A forged answer in a kept record | All ten checks of `verdicts.py`. Wrong bytes, a failed write that is listed, and text shown to an outsider or a removed person were shown only so |

That found one empty check. If a commenter's edit got through, her suggestion no longer fitted, and the case was dropped unjudged.

## What was found

| Finding | State |
|---|---|
| A damaged latest version gave the text before it, and `publish` and `share` sent that out | [Fixed](bugs/damaged-head-gives-old-text.md) |
| Among nine community peers, a source's host had the reporter's everyday key with no warning, for 5 reporters of 6. A test of that had failed, and had been given a larger network | [She is now asked first](aliases.md). All 6 were stopped or told |
| A late edit was disputed, and not just set aside | Seed 91619 passed after a fix. Seed 103006 then showed it again. Open |
| One reader waited 12 s, and in another run 21 s, after a relay failed | [Open](bugs/missed-write-waits-on-a-full-host.md) |
| Two people who had just been let in again got `not_found` for a scope's name, for under a second | Open |

## Runs

A seed fixes the plan of faults and not the timing. A failed seed was played again only on a later commit.

| Commit | Load | Passed | Failed |
|---|---|---|---|
| a0757265 | 30 to 101 | promise 102005, churn 102007, episode 102006, life 102002 and 102003, neighbour 1 and 4, provider 3, 6 and 9, damage 2, 3, 7 and 8, phone 1 | episode 91619, relay 4102 (12 s, load 31 to 50), damage 5, churn 102001 |
| f44992f6 | 35 to 49 | | damage 10, with aimed damage |
| 7d7d091a | 33 to 51 | episode 91619, damage 10 and 11 | relay 4102 (21 s, load 33 to 36) |
| 7b03f48c | 57 to 112 | relay 4102 and 103005, promise 103007, churn 103008, life 103009, neighbour 103003, provider 103002, damage 103001, phone 103010 | episode 103006 |
| 737079a7 | 56 to 169 | relay 104001, episode 104002 and 104013, churn 104003 and 104015, life 104005 and 104012, neighbour 104008, provider 104007 and 104010, damage 104006 and 104011, phone 104009 | promise 104004 (load 122 to 165) |
| c00e8c87 | 79 to 92 | promise 105001, damage 105002, episode 105003, life 105004 | |

Nothing between 7d7d091a and 7b03f48c was aimed at relay 4102, so its pass is no fix. The first tries of damage 1 and neighbour 1 broke on mistakes in the drivers.
In churn 102001 one of three hosts was destroyed and the others crashed, so the space stopped, and a member could not read 103 saved writes. That is [a known limit](proof.md#a-crash-with-one-host-away). The run does not release a host, so it does not show that they come back.

## Promises that are narrower than they were

- **P9.** A new write passes a run of grants that one side lacks. So peers that disagree about the records no longer always refuse. It never passes a cut.
- **P68.** Search stored no word. It now keeps an encrypted index, in which erased words stay for seconds, or until the next start after a kill.
- **P63.** Edits merge if they are to different paragraphs. Different sentences used to do.
- **P61 and P21.** An edit that crosses a deletion, and a removed writer's edit that cannot be dated, wait for a person to decide.

## What no record covers

- Sources, aliases, cleaning, passphrases, the gateway, upgrades, most caps and most of the operator's tools.
- The web app's pages, typing together, thinning and limits on history.
- A power cut, wrong clocks, and damage to a home outside its store.
- Who may be a neighbour (P136), a dishonest bridge or relay (P139, P145), and that `host replace` needs the recovery code.
- A phone's full quota, its updates and its refusal of sources. A real phone, and a bridge behind TLS.
- Mentions, an inbox after a loss of access, a suggestion that would bring back removed words, and erased words leaving the index's files.

Most of those have [tests of the product's own](../docs/promises.md). The drivers see no frames, so only [load runs](../docs/checks.md#load-runs) judge each send.
