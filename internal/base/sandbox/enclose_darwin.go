package sandbox

import (
	"os/exec"
	"path/filepath"
)

// profile denies all but what starting the program takes. That includes reading files,
// which the process ends for itself before it has any input: see confine.
const profile = `(version 1)
(deny default)
(allow process-exec (literal (param "PROGRAM")))
(allow file-read* file-map-executable)
(allow sysctl-read (sysctl-name-prefix "hw.") (sysctl-name-prefix "kern.os") (sysctl-name-prefix "kern.maxfiles") (sysctl-name "kern.usrstack64"))
(allow process-info* signal (target self))`

// enclose has the system start the process under the profile.
func enclose(cmd *exec.Cmd) (release func(), _ error) {
	program, err := filepath.EvalSymlinks(cmd.Path) // a profile matches real paths
	cmd.Path = "/usr/bin/sandbox-exec"
	cmd.Args = append([]string{cmd.Path, "-p", profile, "-D", "PROGRAM=" + program, program}, cmd.Args[1:]...)
	return func() {}, err
}
