# The peer in a browser, and what a phone is trusted with

## The problem

A reporter who had only a phone could not accept an invitation. A trial showed that the Go peer runs in a Web Worker. What it left open was durable storage, confined parsers, and that whoever serves a web app can take its keys.

Only the chosen designs were built. The others were ruled out by reasoning.

## Trust

Any host enrols any valid chain of a member, so a limit that only the phone's own code observes stops no thief.

| Option | Why not |
|---|---|
| Keep each other space off the phone with a cut | A space that the person joins later is open until a laptop notices. The phone could still link devices |
| Make the phone another person, with grants from its owner | It needs the right to share, which many reporters lack, and colleagues would see two people |
| List the spaces' IDs in the certificate | A chain is on the person's card, which anyone can fetch |
| **Sign a keyed pass for each space into the certificate** | Chosen. The rules gain one condition, and the gate follows from them. The cost is that changing the spaces means linking again |

A pass is keyed with the space's first record and not its ID, because links carry IDs. The certificate has signing domains of its own that are valid only in last place, which is all it takes to stop further links.
The person's list, notices and aliases were sealed to every device on the card. They now leave confined ones out, and a list that such a device wrote is ignored.

## Storage

Go's `os` package calls a JavaScript object in a browser, so one small file system under it serves the home and the store unchanged.

| Option | Why not |
|---|---|
| The browser's own names, with `move` for a rename | Nothing promises that it replaces a file atomically |
| Names in IndexedDB, content in files | A browser may drop a damaged database by itself, and every file would then look like garbage |
| **Numbered files, and a table of names written twice** | Chosen. A change of names costs two flushes. Appending to the store's log changes no name |

A test cuts the power at each step of three replacements. The archive is off, since bbolt needs `mmap`.

## Parsers

A plain worker can open the app's storage and the network. So the jobs are a second module, built for WASI, which is given only its input, its output, a clock and random bytes. It adds 9.4 MB to the peer's 16.4, with gzip. It is fetched with the rest, since a merge must work offline.

## What went wrong

- The WebSocket library's browser half never holds a writer back, and its close waits for a dead peer. The phone uses the browser's socket directly.
- An invitation named no bridge if the inviter's home peer had not yet heard of it, since the device then took it for gone. Invitations now name a bridge that seems down rather than none.

## Speed

`go test -tags browser,phone ./internal/ui/web/browser -run TestPhoneSpeed -v -measure`, with headless Chromium, four community peers and a laptop on four server cores. The space has 2,000 documents. These are the first two runs, each with three starts of each kind.

| | Measured | Aim |
|---|---|---|
| First download, with gzip | 26 MB | 7 MB |
| A warm start, online | 3.3 to 5.8 s | 1.5 s |
| A warm start, offline | 12.2 to 13.1 s | 1.5 s |
| The renderer's peak memory | 355 to 535 MB | 300 MB |
| From the page to a laptop, median | 10 and 18 ms | Within 30 ms of a laptop |

Only the last aim is met. Two changes have been tried:

- Letting the linker drop the jobs from the peer's module took it from 17.8 MB to 16.4. The parsers' packages are still imported.
- The guess was that an offline start waits because Chromium delays WebSockets after many failures. Giving a failing bridge one try a second left it at 12 s, so the guess was wrong. The rule stays, since it bounds the failures. A laptop whose dials are refused waits 3 s.

### The wait at an offline start

The page's first question lists the spaces, and that waited for the mailbox. It took 3 s if dials were refused, in case the home peers were starting too, and all of `JoinWait`, 10 s, if they hung. A list of documents also waited for its hosts' first dials.

Now a phone that has reached no home peer answers both from its copy, marked as not current. Laptops still wait, since a script asks only once. Questions of access, and writes to a new path, wait on a phone too.

| A warm start, on three cores of a busy server | Before | After |
|---|---|---|
| Online | 3.4 to 4.4 s | 3.8 to 3.9 s |
| The bridge refuses | 5.4 to 5.9 s | 3.3 to 3.8 s |
| The bridge does not answer | 12.5 to 12.6 s | 3.8 to 3.9 s |

These are two runs before (one for the last row) and then one after, each with three starts of each kind. They were not alternated. In virtual time the wait goes from 10 s to under 1.

With a bridge that refuses, the 10 s wait did not come back, even at the commit that first showed 12 s. Why it showed then is not known. The guess that the routes stayed hopeful was wrong: a trace had them give up within 0.3 s.

Of what is left, about 1 s is loading the module and 0.5 s is opening the store.
