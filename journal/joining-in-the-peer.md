# The peer joins typing as an editor does

## The problem

Only pages could combine edits. A peer that saw typed versions lie unjoined for 5 s took the pages for closed, and merged the texts.
That made a conflict of two runs at one point, and the typists' next words hung on characters that the conflict had deleted.
With three runs of the browser test of three typists on one core, all 5 that ended had failed. Among the results were conflict copies and a `[...]` that nobody had typed.

## Options

| Option | Verdict |
|---|---|
| A longer pause, or a heartbeat from the page | A stalled page and a closed one still look alike |
| Let editors overrule the peer's merge | Readers would get the conflict and its copy meanwhile |
| Never join typing without a page | A cut would wait until someone opens the document |
| Work out the editors' text in the peer | Built. It no longer matters who comes first |

No Go port of Yjs was to be had. `ytext` reads updates of one plain text and writes none, in about 250 lines, and runs in the sandbox.
It gave Yjs's text in all of 5,000 seeded histories of three authors, of which 60 are kept as a test. A join is used only if the same code first gives each head's stored text.
It is written as a plain version, so editors derive no edits for it.

With three runs on one core of a machine that was overloaded as well, two runs still ran out of time with a page that had yet to save. Their texts were whole and in order.
If no page is open at the join, nobody is told that two passages met.

## A long row of plain writes

An editor takes one request and one sandboxed diff for each plain version, and one version in 32 began afresh, by its ID. So the backlog had no bound.
Now each version with eight plain ones before it begins afresh. An editor derives at most eight, and loses its undo after that many.

## A guest and a colleague

Passing the edits on would show a guest who typed what. Deriving them on each side needs one origin, which a long row of passed versions does not keep, and two admins' devices would derive the same words twice.
A passed version now says only whether it was typed, and when it first revised a sentence. The two sides are then judged like colleagues: writing on always joins, and a revision joins within 15 s, with a notice.
The join takes one difference for each side, with the team's words first. Ordering by the words themselves was built first and dropped, since the team's editors put their own first, and another order would move words under their carets.

Changes to the same characters are a conflict, as are older revisions: those people have not seen each other's work. Two guests are joined like a guest and a colleague, the earlier first. A save that two admins took in is told from two guests' saves by its date, which twins keep.

In 5 of 20 runs in browsers, two people who both began with "The" lost one of them. The share had taken the colleague's save for the twin of the guest's, since their bytes were the same. A typed save now gets a twin of its own, but 3 of 20 runs still lost the letters. An open editor merged the texts of two such heads in `Story.Settle`, and a merge takes two like changes for one. It now leaves what was typed at one point to the join at the next pause.

That alone still failed 3 of 20 runs, two of them with one run inside the other. Three more changes were made together, so their shares are not known:

- A share also waits for a pause once a passed version lies beside typing, and looks again after its own wait for the hosts.
- One run of letters is one change. The difference of "The" and "TheThe" can be on either side, so the team's is taken to be in front.
- Where both sides have joined the same words, one of those joins is the base of the next.

Then 27 of 28 runs passed, seven at once on four cores. In the other, both pages stalled for over 3 s in mid-sentence. One device joined two heads while another made a conflict of the same two, and typing that follows a conflict is not joined. Its history shows two conflicts, and no merge that dropped words. A join now does nothing if its heads have been joined meanwhile, and 20 of 20 runs passed, five at once.
