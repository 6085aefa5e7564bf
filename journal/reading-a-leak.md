# A leak is taken apart outside the browser

## The problem

A model tester imported 30,000 files. Mail opened as raw MIME in the editor, where the search key saved a changed version. A hit in a mailbox opened at its top, a mailbox of 149 MB was not searched, and `-Munoz` found the files that name Muñoz.

## Viewers

| Option | Why not |
|---|---|
| Browser libraries for mail, ZIP and sheets | They would parse a stranger's file in the page that holds the token |
| A mail's HTML, cleaned, in a sandboxed frame | One slip fetches a tracking pixel, which tells the sender that the leak is being read |
| **The confined parser answers with text, cells and lists of parts** | Chosen, and the only one built. Layout and inline pictures are lost |

A part is named by a trail of indexes, since names repeat and need not be UTF-8. Nothing is kept between requests, so an erasure has no cache to clear. The price is that each step parses the outer file again.
Search and the viewers walk members by the same code.

Recordings are the exception, with pictures: the browser decodes them. A player cannot send a header and asks many times, so it gets a ticket that lasts. Each range is read from the peer anew, and a file that is text gets no ticket, since it could be a playlist.

## Mailboxes

The peer cuts an mbox file at its `From` lines as it streams by, and the parser gets the messages in batches. A hit has its message's offset, so opening it reads nothing that comes before.
Raising the cap on a file would have held the mailbox in memory twice, and still matched words from two different messages.

## Operators

`OR` joins its neighbours, and all the rest must hold, as in web search. Brackets were left out: a query that seems to rely on them is refused, since it would be answered as another.
