package admin

import (
	"context"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/replica/directory"
)

// A HostSite says where a host of replicas is.
type HostSite struct {
	Host string `json:"host"` // in lower case
	Site string `json:"site"`
}

// Provisional returns the fact by which any group may record a site that the directory lacks. Each decision of the first group outranks it.
func (h HostSite) Provisional() directory.Fact {
	return directory.Fact{Key: directory.Site.Key(h.Host), Value: h.Site, Stamp: 1}
}

func siteChanges(list []HostSite) (changes []directory.Change) {
	for _, h := range list {
		changes = append(changes, directory.Change{Verb: directory.Set, Key: directory.Site.Key(h.Host), Value: h.Site})
	}
	return changes
}

// Sites returns the site of each host for which one was recorded.
func (d Directory) Sites() map[string]string {
	sites := map[string]string{}
	for _, f := range d.Facts {
		if host, isSite := directory.Site.Name(f.Key); isSite {
			sites[host] = f.Value
		}
	}
	return sites
}

// RecordSites has the first group record those of some hosts' sites that its directory lacks, or has otherwise.
func (c *Client) RecordSites(ctx context.Context, sites map[string]string) error {
	d, err := c.Directory(ctx)
	if err != nil {
		return err
	}
	var news []HostSite
	recorded := d.Sites()
	for _, host := range slices.Sorted(maps.Keys(sites)) {
		if site := sites[host]; site != "" && site != recorded[host] {
			news = append(news, HostSite{host, site})
		}
	}
	for some := range slices.Chunk(news, maxSites) {
		if _, err := c.Commit(ctx, Change{Directory: &DirectoryChange{Sites: some}}); err != nil {
			return err
		}
	}
	return nil
}
