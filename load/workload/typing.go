package workload

// Typing has the owners of the largest spaces type a story each, thin its saves, and erase versions and documents.
type Typing struct {
	Spaces         int     `json:"spaces"`
	SavesPerSecond float64 `json:"saves_per_s"`
	StoryBytes     int     `json:"story_bytes"`
	// ThinEvery is how often a device sweeps as it would if its saves were old enough.
	ThinEvery  Seconds `json:"thin_every_s"`
	EraseEvery Seconds `json:"erase_every_s"`
}

func (t *Typing) validate(p *problems) {
	within(p, "typing.spaces", t.Spaces, 1, maxSpaces)
	within(p, "typing.saves_per_s", t.SavesPerSecond, 0.01, maxSavesPerSecond)
	within(p, "typing.story_bytes", t.StoryBytes, minStoryBytes, maxStoryBytes)
	within(p, "typing.thin_every_s", t.ThinEvery, 0.1, maxSeconds)
	within(p, "typing.erase_every_s", t.EraseEvery, 0.1, maxSeconds)
}
