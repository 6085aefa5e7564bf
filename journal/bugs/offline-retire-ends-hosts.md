# A retirement from an offline device ends the hosts that it has not heard of

**Found by** a tester (a model), on real processes. Releases up to 0.5.0 have it.

**How it showed.** While her desktop was off, an owner replaced a space's named hosts from her laptop, and wrote until that was replicated. She then ran `device retire laptop --keep all` on the desktop before it had a connection.
Once it was connected the space had no host, and the retirement stayed pending. The replicated writes were set aside, and the desktop gave a draft from before a redaction, marked as out of date.

**Cause.** A signed retirement lists the grants that stay, and ends all others, so that a thief's grants end unseen. The desktop can list only those that it has (`retireIn`).
So the new hosts end, while the laptop's confirmed dismissals of the old ones stand. The hosts that had the writes are cut by the same record, and cannot vouch for them.

**Tried.** Only relaying the notice into a space whose records are not current, which locks the device out and leaves its grants for a later review. The hosts and the writes stayed, but the retirement was still pending after 70 s.
It also opened a leak. A reader whom the laptop had let in unseen read a document that the desktop wrote after the retirement. Without the change that reader gets nothing. Each was run once, and the change was not kept.

Four other fixes were worked through, and not built.

| Option | Why not |
|---|---|
| Relay the notice, store the choices, and sign once the records are current | The same leak is open until then, and a thief who has replaced the hosts can keep the records from becoming current |
| Refuse while a space is not in sync, as [`host remove`](H8-offline-dismissal.md) and [`device renew`](renew-offline.md) do | Those can wait. One space whose hosts are away would keep a thief in all the others |
| Have the desktop grant again the hosts that its retirement ended | It would sign, unasked, for hosts that a thief may have chosen |
| Let a retirement spare unseen hosts | It changes the access rules or the record's format. Appointments that are dead today would come back to life, and a thief could backdate one |

**Fix.** A retirement that has not seen an appointment no longer ends it, if a [roster](../rosters.md) had met it. A thief cannot backdate that, since it takes most of the hosts.

**Test.** `TestARetirementMadeOfflineEndsNoHostAndIsConfirmed` and `TestARetirementEndsNoHostThatTheHostsHadSeated`.
