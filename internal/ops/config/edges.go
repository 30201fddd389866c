package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"corvale.example/harrowgate/internal/proto/pki"
)

// An edge's id is the number in its name. It is never given to another edge, because a revocation goes
// by name. A method of Cluster whose argument is called place means a position in Cluster.Edges.

// EdgeID returns the id of the edge at a place.
func (c Cluster) EdgeID(place int) int {
	if id, named := pki.EdgeID(c.Edges[place].Name); named {
		return id
	}
	return place
}

// EdgeName returns the name of the edge at a place, and of its folder.
func (c Cluster) EdgeName(place int) string { return pki.EdgeName(c.EdgeID(place)) }

// EdgeDir is the folder of the edge at a place.
func (c Cluster) EdgeDir(place int) string { return filepath.Join(c.Dir, c.EdgeName(place)) }

// EdgePlace returns where the edge with an id is listed, or -1.
func (c Cluster) EdgePlace(id int) int {
	for place := range c.Edges {
		if c.EdgeID(place) == id {
			return place
		}
	}
	return -1
}

// UnusedEdgeID returns an id above all that this folder knows to have been used.
func (c Cluster) UnusedEdgeID() int {
	next := c.NextEdgeID
	for place := range c.Edges {
		next = max(next, c.EdgeID(place)+1)
	}
	for _, id := range c.edgeFolders() {
		next = max(next, id+1)
	}
	return next
}

// edgeFolders returns the ids of the edges that have a credential in the cluster's folder.
func (c Cluster) edgeFolders() (ids []int) {
	entries, _ := os.ReadDir(c.Dir) // a folder that cannot be listed shows none
	for _, entry := range entries {
		if id, isEdge := pki.EdgeID(entry.Name()); isEdge {
			if _, err := os.Stat(c.CredentialPath(entry.Name())); err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// WithEdge returns c with one more edge, which must have a name.
func (c Cluster) WithEdge(addresses EdgeAddresses) (Cluster, error) {
	place := len(c.Edges)
	c.Edges = append(slices.Clip(c.Edges), addresses)
	if c.NextEdgeID != 0 || c.EdgeID(place) != place {
		c.NextEdgeID = c.UnusedEdgeID()
	}
	return c, c.Validate()
}

// WithoutEdge returns c after an edge's removal.
func (c Cluster) WithoutEdge(id int) Cluster {
	c.NextEdgeID = max(c.UnusedEdgeID(), id+1)
	if place := c.EdgePlace(id); place >= 0 {
		c.Edges = slices.Delete(slices.Clone(c.Edges), place, place+1)
	}
	if !slices.Contains(c.RemovedEdges, id) {
		c.RemovedEdges = append(slices.Clip(c.RemovedEdges), id)
	}
	return c
}

func (c Cluster) checkEdgeNames() error {
	seen := map[int]bool{}
	for place, e := range c.Edges {
		id, named := pki.EdgeID(e.Name)
		switch {
		case e.Name == "" && c.NextEdgeID == 0:
			id = place
		case e.Name == "":
			return fmt.Errorf("the edge at %s has no name; take it out, and add it with \"harrowgate add-edge\"", e.Binary)
		case !named:
			return fmt.Errorf("an edge is named %q; want a name such as \"edge-2\"", e.Name)
		}
		if slices.Contains(c.RemovedEdges, id) {
			return fmt.Errorf("%s is listed, but it has been removed", pki.EdgeName(id))
		}
		if seen[id] {
			return fmt.Errorf("%s is listed twice", pki.EdgeName(id))
		}
		seen[id] = true
	}
	return nil
}

// nameEdges gives names to the edges of a file from release 0.4.0 or before, which knew them by their
// places. An edge's folder that is beyond the list shows that one was taken out by hand. Then the
// places prove nothing, and each edge is found among the folders by its address.
func (c *Cluster) nameEdges() error {
	folders := c.edgeFolders()
	shifted := slices.ContainsFunc(folders, func(id int) bool { return id >= len(c.Edges) })
	for place := range c.Edges {
		e := &c.Edges[place]
		if e.Name != "" {
			continue
		}
		ids := []int{place}
		if shifted {
			ids = slices.DeleteFunc(slices.Clone(folders), func(id int) bool { return !c.isFolderOf(id, *e) })
		}
		if len(ids) != 1 {
			return fmt.Errorf("this folder has more edges than the file lists, and none of them is clearly the one at %s; "+
				"give each [[edge]] a line such as name = %q, with the name of its folder", e.Binary, pki.EdgeName(slices.Max(folders)))
		}
		e.Name = pki.EdgeName(ids[0])
	}
	if shifted {
		c.NextEdgeID = c.UnusedEdgeID()
	}
	return c.checkEdgeNames()
}

func (c Cluster) isFolderOf(id int, addresses EdgeAddresses) bool {
	folder, err := LoadEdge(filepath.Join(c.Dir, pki.EdgeName(id)))
	return err == nil && portOf(folder.Listen.Binary) == portOf(addresses.Binary) && folder.Credential.Serves(Host(addresses.HTTPS))
}

// saved returns c as it is written. A file of an earlier release gets no names while its edges'
// places say the same, so that release can still read it after a rollback.
func (c Cluster) saved() Cluster {
	c.Edges = slices.Clone(c.Edges)
	for place := range c.Edges {
		if c.EdgeID(place) != place {
			c.NextEdgeID = c.UnusedEdgeID()
		}
	}
	for place := range c.Edges {
		if c.Edges[place].Name = c.EdgeName(place); c.NextEdgeID == 0 {
			c.Edges[place].Name = ""
		}
	}
	return c
}

// checkReplicasAsMade refuses a list of replicas that has grown or shrunk since the cluster was made.
// A file of an earlier release does not say how many there were, but the replicas' folders do.
func (c Cluster) checkReplicasAsMade() error {
	if len(c.Resized) > 0 {
		return nil // Validate has compared the list with the groups' sizes
	}
	made := c.ReplicasPerGroup
	for place := 0; made == 0 && place < len(c.Replicas); place++ {
		var r Replica
		if load(filepath.Join(c.ReplicaDir(place), NodeFile), &r) == nil {
			made = len(r.Peers)
		}
	}
	if made != 0 && made != c.GroupSize() {
		return fmt.Errorf("%s lists %d replicas, and the cluster has %d; editing the file cannot change their number, so undo the edit",
			filepath.Join(c.Dir, ClusterFile), len(c.Replicas), made*c.GroupCount())
	}
	return nil
}
