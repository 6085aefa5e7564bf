// Package headroom lets a program start without collecting garbage. The program imports it for that effect alone,
// and sets its own pace once it runs.
//
// Libraries allocate about 5 MB as they initialise, and the runtime first collects at 4. That took a quarter of a short command's CPU.
// Go initialises packages in the order of their paths as their imports allow, so this one must import next to nothing.
package headroom

import (
	"os"
	"runtime/debug"
)

// percent puts the first collection at 16 MB.
const percent = 400

func init() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}
