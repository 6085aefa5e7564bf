// Package endtime writes the time at which something ends.
package endtime

import "time"

// Format gives it in local time. The midnight that ends a last day goes by that day.
func Format(t time.Time) string {
	if last := t.Add(-time.Nanosecond).Local(); last.Day() != t.Local().Day() {
		return last.Format("2006-01-02") + " 24:00"
	}
	return t.Local().Format("2006-01-02 15:04")
}
