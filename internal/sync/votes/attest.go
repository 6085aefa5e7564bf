package votes

import "harborline/internal/authority"

// Attests reports whether the voter was for an appointment, in a way that can be seen without the appointment's past.
func (v *Vote) Attests(a authority.Appointment) bool {
	return a.IsAmong(v.Heads) && len(v.Withheld) == 0 && !v.Partial && !lists(v.Void, a[0].ID())
}
