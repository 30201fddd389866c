package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/dates"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/lineage"
	"corvale.example/harrowgate/internal/replica/revocations"
	"corvale.example/harrowgate/internal/replica/tags"
	"corvale.example/harrowgate/internal/replica/topiclog"
)

// A section is one feature's part of the broker's checkpoint.
type section = checkpoint.Section[*Broker]

// sectionOf makes a table's section the broker's.
func sectionOf[T any](table func(*Broker) T, s checkpoint.Section[T]) section {
	return section{
		Name: s.Name, Since: s.Since, Share: s.Share,
		Capture: func(b *Broker) checkpoint.Image { return s.Capture(table(b)) },
		Load:    func(b *Broker, d *flat.Decoder) { s.Load(table(b), d) },
	}
}

// sections lists every section, in the checkpoint's order. What they load lives
// in the state struct, which Replace swaps as a whole.
var sections = []section{
	joined("changes", sectionOf(limitsOf, limits.ChangeSection), sectionOf(topicLogOf, topiclog.ChangesSection)),
	sectionOf(tagsOf, tags.Section),
	sectionOf(topicLogOf, topiclog.ReleaseSection),
	sectionOf(topicLogOf, topiclog.SparingSection),
	sectionOf(topicLogOf, topiclog.GivenUpSection),
	sectionOf(topicLogOf, topiclog.FitSection),
	sectionOf(topicLogOf, topiclog.AuthorsSection),
	sectionOf(datesOf, dates.ErasSection),
	sectionOf(lineageOf, lineage.SkipsSection),
	sectionOf(topicLogOf, topiclog.FollowsSection),
	mqttSection,
	sectionOf(topicLogOf, topiclog.DiscardsSection),
	writersSection,
	sectionOf(topicLogOf, topiclog.DeletionsSection),
	sectionOf(revocationsOf, revocations.UnnamedSection),
	sectionOf(lineageOf, lineage.UnsureSection),
	sectionOf(lineageOf, lineage.RestoresSection),
	sectionOf(lineageOf, lineage.UnaskedSection),
	sectionOf(datesOf, dates.TimingSection),
	sectionOf(datesOf, dates.UpgradeJumpSection),
	sectionOf(lineageOf, lineage.ViewsSection),
	directorySection,
	auditSection,
	lineupSection,
	fleetSection,
	sectionOf(limitsOf, limits.GrowthSection),
	splitsSection,
	anchorsSection,
	sectionOf(topicLogOf, topiclog.KafkaSection),
	presenceSection,
	retainedSection,
	bindingsSection,
	archiveSection,
	sectionOf(topicLogOf, topiclog.ListingSection),
	archiveGapsSection,
	sectionOf(topicLogOf, topiclog.HolesSection),
}

func (b *Broker) captureSections() (images []checkpoint.Image) {
	for _, s := range sections {
		if !b.entry.Format.Has(s.Since) || isStrand(&s, b.entry.Format) {
			continue
		}
		im := s.Capture(b)
		if im.Write != nil {
			images = append(images, withName(s.Name, im))
		}
	}
	return images
}

// withName returns an image that writes a section's name first.
func withName(name string, im checkpoint.Image) checkpoint.Image {
	return checkpoint.Image{Release: im.Release, Write: func(e *flat.Encoder) {
		e.Bytes([]byte(name))
		im.Write(e)
	}}
}

func writeSections(e *flat.Encoder, images []checkpoint.Image) {
	e.Uint(uint64(len(images)))
	for _, im := range images {
		im.Write(e)
	}
}

func (b *Broker) loadSections(d *flat.Decoder) {
	awaited := slices.DeleteFunc(slices.Clone(sections), func(s section) bool { return isStrand(&s, b.entry.Format) })
	for range d.List("sections", uint64(len(sections))) {
		name := string(checkpoint.Text(d))
		at := slices.IndexFunc(awaited, func(s section) bool { return s.Name == name && b.entry.Format.Has(s.Since) })
		if at < 0 {
			d.Fail("it has section %q, which this build does not read there", name)
			return
		}
		requireOptional(d, awaited[:at])
		if d.Err() != nil {
			return
		}
		awaited[at].Load(b, d)
		awaited = awaited[at+1:]
	}
	requireOptional(d, awaited)
}

// requireOptional fails unless a checkpoint may lack all of these sections.
func requireOptional(d *flat.Decoder, absent []section) {
	for _, s := range absent {
		if s.Since == 0 {
			d.Fail("it lacks section %q", s.Name)
		}
	}
}

// joined returns a section that several tables write in turn. None of its parts may be optional, or need a release.
func joined(name string, parts ...section) section {
	return section{
		Name: name,
		Capture: func(b *Broker) checkpoint.Image {
			var images []checkpoint.Image
			for _, part := range parts {
				images = append(images, part.Capture(b))
			}
			return checkpoint.Image{Write: func(e *flat.Encoder) {
				for _, im := range images {
					im.Write(e)
				}
			}}
		},
		Load: func(b *Broker, d *flat.Decoder) {
			for _, part := range parts {
				part.Load(b, d)
			}
		},
	}
}

func limitsOf(b *Broker) *limits.Table { return b.limits }

func lineageOf(b *Broker) *lineage.Table { return b.lineage }

func topicLogOf(b *Broker) *topiclog.State { return b.topicLog }

func revocationsOf(b *Broker) *revocations.Table { return b.revocations }

func datesOf(b *Broker) *dates.Clock { return b.dates }

func tagsOf(b *Broker) *tags.Table { return b.tags }
