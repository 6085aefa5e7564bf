# One web address for a public document

## The problem

A publication had a link for Harborline's users, and a path on "the gateway of one of the space's hosts". Nobody was told which host ran one. The path also died when that host left the space.

## Who names the gateway

| Option | Outcome |
|---|---|
| Each community peer advertises its own address | Not built. Any volunteer could then have reporters hand out an address at which he decides what readers see |
| Each reporter sets one | Not built. It is a setting that 60,000 devices must get right |
| A field of the charter, signed by two keepers | Chosen. Members' devices have the charters already, so it adds no message |

## How it gets a document that it does not host

| Option | Outcome |
|---|---|
| It follows the document, as a reader does | Not built. A stranger's request would fill its disk, and a withdrawal would take up to a minute, or never come while it is disconnected |
| The address names the hosts | It is long, and goes stale with them |
| It reads from the hosts for each request | Chosen. It uses a follower's rule for which version to believe, and remembers only the hosts and the last serial |

The cost is a handshake with each host for each request. That has not been timed.

## Made-up addresses

A search asks every community peer, so there is one a second. At first each was for one document, and requests for made-up IDs left real pages with 503.

| Option | Outcome |
|---|---|
| A ration for each visitor | Not built. Behind a reverse proxy all visitors are one, and a few addresses would still use up the total |
| Copy every peer's fingerprints now and then | Not built. It costs in proportion to all that was ever published, and a new page waits for the next copy |
| One search for all the requests that are waiting | Chosen. The gateway's 512 connections bound it, and a request waits about a second for its turn |

IDs that nobody serves are no longer remembered, or 512 a second would push real ones out within minutes. A host walks its public documents once for each prefix, and paces the asker by one request for eight. One walk for all would be cheaper. Neither has been timed.
