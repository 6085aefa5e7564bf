package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"
	"strings"
)

// commit is set by the release build, since Go records none in a linked worktree.
var commit string

type versionCmd struct{}

// buildInfo says which program this is.
type buildInfo struct {
	Version  string `json:"version"`
	Commit   string `json:"commit,omitempty"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func (e *env) build() buildInfo {
	build := buildInfo{Version: e.Version, Commit: commit, Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		// This is the commit's tag, or else made of its time and ID. It is "(devel)" outside a clone.
		build.Version = cmp.Or(build.Version, strings.TrimPrefix(strings.Trim(info.Main.Version, "()"), "v"))
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	return build
}

func (versionCmd) Run(e *env) error {
	build := e.build()
	return e.result(build, func() {
		e.say("harborline %s (%s)", build.Version, marks(short(build.Commit), build.Go, build.Platform))
	})
}
