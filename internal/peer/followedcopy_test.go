package peer_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/testnet"
)

const followedText = "The port paid 1 million."

// follower reads the story that Ann has published.
type follower struct {
	*testing.T
	host, ann, sam *testnet.Peer
	link           string
}

func newFollower(t *testing.T) follower {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	f := follower{T: t, host: host, ann: testnet.Device(t, "Ann", host), sam: testnet.Device(t, "Sam", host)}
	newSpace(t, f.ann, "paper", host)
	f.ann.Write("paper:story", followedText, client.Replicated)
	f.link = must(f.ann.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("paper:story")}))(t).Link
	until(t, "the story to be served", func() bool { _, err := f.sam.Follow(t.Context(), f.link); return err == nil })
	return f
}

func (f follower) listed() client.Followed { return must(f.sam.Following(f.Context()))(f.T)[0] }

func (f follower) read() (string, error) {
	content, err := f.sam.GetFollowed(f.Context(), f.listed().Resource)
	if err != nil {
		return "", err
	}
	defer content.Close()
	text, err := io.ReadAll(content)
	return string(text), err
}

func TestADamagedCopyOfAFollowedStoryIsFetchedAgainOrRefused(t *testing.T) {
	f := newFollower(t)
	path := must(filepath.Glob(filepath.Join(f.sam.Config.Home, home.FollowingDir, "*", "*")))(t)[0]
	altered := bytes.Replace([]byte(followedText), []byte("1"), []byte("9"), 1)
	for _, damaged := range [][]byte{altered, make([]byte, len(followedText)), []byte(followedText[:9])} {
		must(0, os.WriteFile(path, damaged, 0o600))(t)
		if text := must(f.read())(t); text != followedText {
			t.Errorf("it reads %q", text)
		}
	}
	f.host.Stop()
	must(0, os.WriteFile(path, altered, 0o600))(t)
	_, err := f.read()
	wantCode(t, err, client.CodeDamaged)
}

func TestAWithdrawalThatCannotBeStoredStillEndsAFollowedStory(t *testing.T) {
	f := newFollower(t)
	table := filepath.Join(f.sam.Config.Home, "following.json")
	must(0, os.Rename(table, table+".kept"))(t)
	must(0, os.Mkdir(table, 0o700))(t)
	must(f.ann.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc("paper:story")}))(t)
	until(t, "the story to be refused", func() bool { _, err := f.read(); return err != nil })
	if !f.listed().Stale {
		t.Error("it is listed as current")
	}

	f.sam.Stop()
	f.host.Stop()
	must(0, os.Remove(table))(t)
	must(0, os.Rename(table+".kept", table))(t)
	if f.sam.Start(); !f.listed().Stale {
		t.Error("after a restart, it is listed as current")
	}
	if text, err := f.read(); err == nil {
		t.Errorf("after a restart, it reads %q", text)
	}
}
