package publishing

import "time"

// adminWait is how long a writer's request to withdraw a copy waits for an admin's device, in case one is online.
const adminWait = 5 * time.Second

// tellFor is how long the status says that a publication never went up.
const tellFor = 7 * 24 * time.Hour

// hearingWait is how long a publication waits for word from the hosts, before it is kept private until that comes.
const hearingWait = 5 * time.Second
