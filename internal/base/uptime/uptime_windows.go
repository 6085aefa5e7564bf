package uptime

import (
	"fmt"
	"time"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// bootID is when the registry's description of the hardware was written. Windows keeps that in memory, and makes it afresh at each boot.
// Should it be written again, one boot counts as two, which only leaves less to be shown.
func bootID() string {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `HARDWARE\DESCRIPTION`, registry.QUERY_VALUE)
	if err != nil {
		return ""
	}
	defer key.Close()
	info, err := key.Stat()
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.ModTime().UnixNano())
}

// sinceBoot counts sleep and hibernation too.
func sinceBoot() (time.Duration, error) { return windows.DurationSinceBoot(), nil }
