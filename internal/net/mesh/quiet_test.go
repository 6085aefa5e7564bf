package mesh

import (
	"context"
	"testing"
	"time"

	"harborline/internal/identity"
)

func TestAQuietChangeGoesOnlyWithAListThatIsSentAnyway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, quick)
	alias := w.device(newDevice(), func(c *Config) { c.ResealEvery = time.Hour })

	// This copy has no resident, so nothing else sends its list.
	idle := &Mesh{config: alias.Mesh.config, resident: alias.resident}
	idle.profile = openProfile(alias.Mesh)
	idle.profile.mesh, idle.profile.save.work = idle, func(context.Context) {}
	sendsAt := func(now time.Time) bool {
		idle.profile.resealIfDue(now)
		return len(must(idle.profile.unpublished(func(tag) bool { return true }))(t)) > 0
	}
	now := time.Now()
	if ok(t, idle.Set("contact", []byte("1"))); !sendsAt(now) {
		t.Error("a plain change waits")
	}
	if ok(t, idle.SetQuietly("read", []byte("2"))); sendsAt(now.Add(time.Minute)) || string(idle.List()["read"]) != "2" {
		t.Error("a quiet change is sent at once, or is not kept")
	}
	if !sendsAt(now.Add(2*time.Hour)) || !sendsAt(now.Add(4*time.Hour)) {
		t.Error("the list is not sent both with a change and without")
	}
}

func TestAQuietChangeReachesTheOtherDevices(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, quick)
	laptop := w.device(newDevice(), func(c *Config) { c.ResealEvery = 200 * time.Millisecond })
	ok(t, laptop.Set("space", []byte("1")))
	seed := identity.NewSeed()
	phone := w.device(must(identity.Accept(seed, must(laptop.config.Device.Certify(identity.NewRequest(seed)))(t)))(t))
	eventually(t, "the linked device reads the list", func() bool { return phone.told("space") == "1" })
	ok(t, laptop.SetQuietly("read", []byte("2")))
	eventually(t, "it has the quiet change", func() bool { return phone.told("read") == "2" })
}
