package accesslog

import "time"

// maxPages bounds the times that a device which is no admin's notes in one scope.
const maxPages = 48

// clockSlack is how far ahead of this device's clock a claimed time may be. A later one is ignored, or it would hide all that followed.
const clockSlack = 24 * time.Hour

// departureWait is how long leaving or handing over waits for the note of its time to be saved.
const departureWait = 2 * time.Second

// maxNamed is how many of those who lost access a change names in words.
const maxNamed = 50

// confirmRetry is how often a pending cut is looked at while no peer is in reach.
const confirmRetry = time.Second
