package salvage

import (
	"errors"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

// tellEdgesOfCallOffs writes the splits that the folder has called off into each edge's folder.
func tellEdgesOfCallOffs(c config.Cluster) (err error) {
	var all []config.CalledOff
	for parent := range c.GroupCount() {
		if last, err := registry.Of(c).LastCalledOff(parent); err != nil {
			return err
		} else if last != 0 {
			all = append(all, config.CalledOff{Parent: parent, Through: last})
		}
	}
	if len(all) == 0 {
		return nil
	}
	for place := range c.Edges {
		err = errors.Join(err, c.TellOfCallOffs(place, all))
	}
	return err
}
