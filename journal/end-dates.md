# Access that ends on a date

The rules have no clock, and the granter may be offline when the date comes. Only the chosen design was built.

| Option | Why not, or why |
|---|---|
| The rules compare the date with a clock | Peers would disagree, and a dead grant would revive when a clock is put back |
| The granter signs a revocation in advance, and the hosts hold it | It needs a new kind of item that only hosts get. If the granter's laptop is retired meanwhile, the revocation is a late cut. To hold it for review lets access run on, and to apply it lets a removed admin get round the review by handing in a dated one |
| **The grant has the date, and a host may revoke a grant that has one** | Nothing more is stored or sent. The revocation is a live host's, so it is never late, and the lease bounds it like any other |

A hostile host can end such a grant early, and hosts see the date. It could withhold the content in any case. An honest one [asks a second clock](wrong-clocks.md).

A first draft skipped grants that were already dead. Their holder could then revoke their own grant, keep an accomplice below it, and so outlast the date.
The host now revokes whenever anything below is live. Reading the code for reissuing also showed that it dropped `no_history`, which was a leak.
