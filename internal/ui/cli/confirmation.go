package cli

import (
	"cmp"
	"strings"
	"time"

	"harborline/client"
)

// waitingFlags belong to a command that takes access away, and waits until that is confirmed.
type waitingFlags struct {
	Timeout time.Duration `default:"10s" help:"How long to wait for more than half of the space's hosts to have it. After that, exit 3: it stands, and the peer keeps trying."`
	NoWait  bool          `help:"Exit 0 as soon as it is on this device's disk."`
}

func (f waitingFlags) waiting() client.Waiting {
	return client.Waiting{NoWait: f.NoWait, Timeout: client.Duration(max(f.Timeout, time.Nanosecond))}
}

// changed prints the result of a change that was made, whether or not err says that it is still to be confirmed.
func changed(err error, show func() error) error {
	if err != nil && client.CodeOf(err) != client.CodeTimeout {
		return err
	}
	return cmp.Or(show(), err)
}

// confirmation says who else has a change.
func (e *env) confirmation(c *client.Confirmation) {
	if c == nil {
		return
	}
	var hosts int
	var devices []string
	for _, holder := range c.HeldBy {
		if holder.Host {
			hosts++
		} else {
			devices = append(devices, cmp.Or(holder.Name, "device")+" ("+short(holder.Device)+")")
		}
	}
	switch {
	case c.Hosts > 0 && c.Confirmed:
		e.say("Confirmed: %s.", cmp.Or(when(c.Hosts == 1, "the host has it"), "more than half of the "+count(c.Hosts, "host")+" have it"))
	case c.Hosts > 0:
		e.say("Pending: on %d of %s so far.", hosts, count(c.Hosts, "host"))
	case len(devices) > 0:
		e.say("The space has no hosts. Besides this device, these have it: %s. Any other hears when it next meets one of them.", strings.Join(devices, ", "))
	default:
		e.say("The space has no hosts, and only this device has it so far.")
	}
}
