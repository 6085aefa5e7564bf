package peer

import (
	"cmp"
	"os"

	"harborline/internal/app/local/home"
	"harborline/internal/app/status/releases"
	"harborline/internal/base/await"
	"harborline/internal/net/mesh"
	"harborline/internal/net/release"
)

func (p *Peer) version() string { return cmp.Or(p.everyday().config.Version, release.Version()) }

// release returns what this peer tells others about its program. An alias or a source says the same as any device, or that would mark it.
func (p *Peer) release() release.Info {
	says := release.This()
	says.Version, says.Rules = release.Shared(p.version()), max(says.Rules, p.everyday().config.Rules)
	says.Reads, says.Writes = says.Reads+p.config.LevelsAhead, says.Writes+p.config.LevelsAhead
	return says
}

// openReleases comes before the network, which passes them on.
func (p *Peer) openReleases() error {
	known, err := home.Load[releases.Known](p.home, "releases.json")
	program, _ := os.Executable() // Without it, an installation says that there is no such file.
	p.Releases = &releases.Service{Home: p.home, Life: p.life, Known: known, Version: p.version(), Path: cmp.Or(p.config.Program, program),
		Community: p.role == mesh.RoleCommunity, Wake: await.NewBell()}
	return err
}

func (p *Peer) rulesToStart() uint64 { return max(release.StartsRules, p.everyday().config.Rules) }
