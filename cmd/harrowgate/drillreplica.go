package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/lab/fault"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/replicaserver"
)

func init() { register(newDrillReplicaCommand) }

// newDrillReplicaCommand is the only way to fault injection.
func newDrillReplicaCommand() *cobra.Command {
	cmd := newReplicaCommandWith(injectFaults)
	cmd.Use, cmd.Hidden = local.InjectedCommand+" --dir D", true
	cmd.Short, cmd.Long, cmd.Example = "Run a replica of a drill's cluster, under the drill's faults", "", ""
	return cmd
}

func injectFaults(replica config.Replica, options *replicaserver.Options) error {
	if !replica.Credential.DrillOnly() {
		return errors.New("this cluster was not made for drills, so no fault can be injected into it")
	}
	disk, err := fault.NewDisk(replica.DataDir())
	if err != nil {
		return err
	}
	injector, err := fault.Attach(disk, os.NewFile(fault.OrdersFD, "orders"), os.NewFile(fault.AcksFD, "acks"))
	if err != nil {
		return err
	}
	options.FS, options.Dial = disk, injector.Network.Dial
	options.WrapLink, options.WrapPeer = injector.Network.WrapLink, injector.Network.WrapPeer
	go func() { // ends with the process, or with the drill
		if err := injector.Serve(); err != nil {
			options.Logger.Error("lost the drill's orders", "error", err)
		}
	}()
	return nil
}
