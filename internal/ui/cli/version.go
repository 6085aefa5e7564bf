package cli

import (
	"runtime"
	"runtime/debug"

	"harborline/internal/authority"
	"harborline/internal/net/release"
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
	// Reads and Writes are levels of the protocols, and Rules is the latest rule set that it knows.
	Reads  release.Level `json:"reads"`
	Writes release.Level `json:"writes"`
	Rules  int           `json:"rules"`
}

func (e *env) build() buildInfo {
	build := buildInfo{Version: release.Version(), Reads: release.Reads, Writes: release.Writes, Rules: authority.LatestRules,
		Commit: commit, Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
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
