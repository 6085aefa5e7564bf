# A community peer asks others to dial it

## The problem

Model testers ran community peers in network namespaces, and found three ways to be out of reach unawares.

- A peer behind a firewall, or given `--advertise` with no `--listen`, called itself well. Its own calls got through, and it refuted each report that it was down.
- A peer took its address once, at its start. After it was given another, writes to its spaces were not saved.
- With the first nameserver down, a look-up takes 5 s, which is all that a dial may take. A save took 52 s.

## Knowing whether it can be dialled

Only the last option was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Count the reports that it is down | Overload and partitions cause those too. Nothing says when the trouble has ended, so that would take a timer |
| Dial its own address | Many routers do not let that through, and a firewall often does |
| Note when a call last came in | A quiet peer keeps its connections open, and gets no new ones |
| Ask another peer to dial it | Chosen. It is the very thing in question, and costs one handshake a minute |

A peer dials only the address in the asker's own listing, so it cannot be made to call anything that gossip would not. After 32 such calls it makes two a second.
A peer that does not answer the request counts for nothing, or a partition would pass for a closed port. The only peer of a network cannot know.
One call that gets through is enough, so a second peer behind the same firewall can hide the trouble.

`--advertise` sets the port only if `--listen` was never given, since a router may forward one port to another. Earlier releases did not record whether it was, so their homes keep their port, and `status` names it if nobody gets through.

## A new address

The peer reads its interfaces every 5 s, and signs a new listing if the first address differs. Notices from the kernel would be quicker, but need code for each system.
A peer with several connected interfaces can still pick the wrong one. The check above then says so.

## Slow look-ups

Longer dials would cure this too, but [a long dial sleeps through the end of a partition](real-links.md). So the look-up outlives its dial, and its answer serves the next.
The standard dialer cannot be handed an answer, which is why `wire` races a name's addresses itself.

## How often a peer checks

A community peer checks that it can be dialled by asking up to three others to call it at its listed address. It does so about every minute, or every 5 s until a call gets through.
It calls itself unreachable after two checks in a row in which all who tried failed.
