package publishing

import "time"

// adminWait is how long a writer's request to withdraw a copy waits for an admin's device, in case one is online.
const adminWait = 5 * time.Second
