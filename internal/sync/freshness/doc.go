// Package freshness decides how far a peer can trust its copy of a space. It is
// the only place that does: the gate, status, reads, folders, search and
// retirement all ask it. It has no clock and does no I/O. The caller says what
// time it is and what it knows of the other peers, so a simulation can drive it.
//
// It answers three questions.
//
//  1. May this peer send content to a device? Only while it holds a lease: a
//     majority of the hosts gave it all their records not long ago. See [Copy.Serves].
//  2. Does this peer's word count towards a majority? Only if it is a witness:
//     it has forgotten nothing that it once confirmed. See [Copy.Witness].
//  3. Is an answer from this copy current? See [State].
package freshness
