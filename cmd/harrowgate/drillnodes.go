package main

import (
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/lab/fault"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/replicaserver"
)

// These two commands are the only way to fault injection.
func init() {
	register(func() *cobra.Command { return underDrill(newReplicaCommandWith(injectIntoReplica)) })
	register(func() *cobra.Command { return underDrill(newEdgeCommandWith(injectIntoEdge)) })
}

var errNotForDrills = errors.New("this cluster was not made for drills, so no fault can be injected into it")

func underDrill(cmd *cobra.Command) *cobra.Command {
	cmd.Use, cmd.Hidden = local.InjectedPrefix+cmd.Use, true
	cmd.Short, cmd.Long, cmd.Example = "Run a node of a drill's cluster, under the drill's faults", "", ""
	return cmd
}

func injectIntoReplica(replica config.Replica, options *replicaserver.Options) error {
	if !replica.Credential.DrillOnly() {
		return errNotForDrills
	}
	disk, err := fault.NewDisk(replica.DataDir())
	if err != nil {
		return err
	}
	network, err := obeyDrill(disk, options.Logger)
	if err == nil {
		options.FS, options.Dial, options.WrapLink, options.WrapPeer = disk, network.Dial, network.WrapLink, network.WrapPeer
	}
	return err
}

func injectIntoEdge(edge config.Edge, options *edgeserver.Options) error {
	if !edge.Credential.DrillOnly() {
		return errNotForDrills
	}
	network, err := obeyDrill(new(fault.Disk), options.Logger) // an edge has no disk
	if err == nil {
		options.Dial = network.Dial
	}
	return err
}

func obeyDrill(disk *fault.Disk, log *slog.Logger) (*fault.Network, error) {
	injector, err := fault.Attach(disk, os.NewFile(fault.OrdersFD, "orders"), os.NewFile(fault.AcksFD, "acks"))
	if err != nil {
		return nil, err
	}
	go func() { // ends with the process, or with the drill
		if err := injector.Serve(); err != nil {
			log.Error("lost the drill's orders", "error", err)
		}
	}()
	return injector.Network, nil
}
