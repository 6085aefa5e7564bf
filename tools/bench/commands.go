package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/ui/cluster"
	"harborline/tools/prose"
)

// everyday are the commands that are timed, in order, each with a pattern that its answer must match.
// $S is the space, $D a document of it, $V that one's version, and $WHO a stranger. $N numbers the rounds.
var everyday = [][2]string{
	{"status", `"name":"$S"`}, {"ls", `"$S"`}, {"space list", `"$S"`}, {"host list $S", `"device"`}, {"owner list $S", `"owners"`},
	{"space keep $S", `^\{`}, {"space lease $S", `^\{`}, {"settings", `^\{`}, {"device list", `"device"`},
	{"ls $S", `"d0/0.md"`}, {"ls $S:d0/", `"d0/0.md"`}, {"ls $S --deleted", `"d0/0.md"`},
	{"put draft $D", `"saved"|"replicated"`}, {"get $D", "The dredger"}, {"log $D", `"$V"`}, {"restore $D $V", `"saved"|"replicated"`}, {"pin $D", `"pinned":true`},
	{"search dredger --in $S", `"total":1,`}, {"search ten --in $S", `"match":true`},
	{"comment add $D Sure?", `"saved"|"replicated"`}, {"comment list $D", `Sure\?`},
	{"publish $D --yes", `"link"`}, {"publish list", `draft-$N`}, {"publish withdraw $D", `draft-$N`},
	{"share $D $WHO --level read --yes", `^\{`}, {"shares $S", `draft-$N`}, {"unshare $D $WHO", `^\{`},
	{"grant $WHO $S --level read", `"grant"`}, {"can $WHO read $S", `"allowed":true`}, {"who $S", `"read"`}, {"grants $S", `"read"`}, {"revoke $WHO $S --yes", `"lost":\["`},
	{"access-log $S", `"kind":"grant"`}, {"invite $S --level read", `"link"`}, {"invite list", `^\[\{`}, {"late list $S", `^\[\]`}, {"set-aside list $S", `^\[\]`},
	{"group create $S/g$N", `"scope"`}, {"group list $S", `g$N`},
	{"cp $S:d0 $S/g$N --yes", `"d0/0.md"`}, {"get $S:d0/ -o $S-$N", `"documents":30`}, {"mv $S/g$N:d0 $S:back-$N --yes", `"back-$N/0.md"`}, {"rm -r $S:back-$N/", `"back-$N/0.md"`},
	{"mv $D $D.txt", `draft-$N.txt`}, {"erase $D.txt --yes", `"documents":1`}, {"erasures $S", `^\[\{`}, {"group delete $S/g$N --yes", `"confirmed":true`},
}

// commands times each in a small space and in a large one, while a third is being written to.
func (r run) commands(ctx context.Context, part *Part) error {
	c, err := r.cluster(ctx, "commands", 1)
	if err != nil {
		return err
	}
	defer c.Close()
	device := c.Devices[0]
	for name, documents := range map[string]int{"small": 30, "large": max(r.Documents, 30), "busy": 30} {
		if _, err := device.Client.CreateSpace(ctx, client.SpaceRequest{Name: name}); err != nil {
			return err
		}
		if _, err := device.Client.Import(ctx, name, func(yield func(client.File, error) bool) {
			for i := range documents {
				if text := prose.Story(i, 200); !yield(client.File{Path: fmt.Sprintf("d%d/%d.md", i/30, i), Size: int64(len(text)), Content: strings.NewReader(text)}, nil) {
					return
				}
			}
		}, client.WriteOptions{Wait: client.Replicated, Timeout: patience}); err != nil {
			return err
		}
	}
	typing, stop := context.WithCancel(ctx)
	var both errgroup.Group
	both.Go(func() (err error) {
		for err == nil && await.Sleep(typing, 50*time.Millisecond) == nil {
			_, err = device.Client.Put(ctx, client.Doc{Scope: "busy", Path: "live"}, strings.NewReader(time.Now().String()), client.WriteOptions{})
		}
		return err
	})
	both.Go(func() error {
		defer stop()
		return r.timeCommands(ctx, part, device)
	})
	return both.Wait()
}

func (r run) timeCommands(ctx context.Context, part *Part, device *cluster.Peer) error {
	const rounds = 3
	dir, spaces, times := filepath.Join(r.Dir, "commands"), []string{"small", "large"}, map[string][]time.Duration{}
	for round := range rounds * len(spaces) {
		space := spaces[round%len(spaces)]
		r.step("commands: a round in the " + space + " space")
		if err := writeFile(filepath.Join(dir, "draft"), fmt.Append(nil, "The dredger ", round)); err != nil {
			return err
		}
		values := map[string]string{
			"S": space, "N": fmt.Sprint(round), "D": fmt.Sprintf("%s:draft-%d", space, round), "WHO": identity.NewDevice(identity.NewRecovery()).Card().String(),
		}
		expand := func(text string) string { return os.Expand(text, func(name string) string { return values[name] }) }
		for _, command := range everyday {
			var stdout, stderr, compact bytes.Buffer
			cmd := exec.CommandContext(ctx, r.Binary, append([]string{"--home", device.Home, "--json"}, strings.Fields(expand(command[0]))...)...)
			cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &stdout, &stderr
			name, start := command[0]+", "+space, time.Now()
			err := cmd.Run()
			if times[name] = append(times[name], time.Since(start)); json.Compact(&compact, stdout.Bytes()) == nil {
				stdout = compact
			}
			if err != nil || !regexp.MustCompile(expand(command[1])).Match(stdout.Bytes()) {
				return fmt.Errorf("%s ended with %v: %.300s %s", name, cmd.ProcessState, &stdout, &stderr)
			}
			var written client.Written
			if values["V"] == "" && json.Unmarshal(stdout.Bytes(), &written) == nil && written.Resource != "" {
				values["V"] = written.Version
			}
		}
	}
	for _, command := range everyday {
		for _, space := range spaces {
			part.add(command[0]+", "+space, summarise(times[command[0]+", "+space]).P50, "ms")
		}
	}
	return nil
}
