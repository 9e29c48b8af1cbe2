package main

import (
	"cmp"
	"log"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/resourceusage"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/population"
)

func newPopulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "populate WORKLOAD.toml", Short: "Write a new data node's shards of a derived population",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	configPath := flags.String("config", "/etc/korvel/node.toml", "configuration `file` of the node")
	dataDirectory := flags.String("data-directory", "", "override data_directory")
	pprofAddress := flags.String("pprof-address", "", "serve /debug/pprof at host:port")
	loadWorkload := addSeedFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		start, output := time.Now(), log.New(command.OutOrStdout(), "", 0)
		setGCPercent(populateGCPercent)
		w, err := loadWorkload(arguments[0])
		if err = cmp.Or(err, startProfiler(*pprofAddress)); err != nil {
			return err
		}
		config, err := node.LoadConfig(*configPath)
		if err != nil {
			return err
		}
		config.DataDirectory = cmp.Or(*dataDirectory, config.DataDirectory)
		derived, err := population.New(plan.New(w), config.SecretsDirectory)
		if err != nil {
			return err
		}
		err = derived.PopulateNode(command.Context(), config, vfs.Default, func(id shard.ID, byteCount int) {
			process := resourceusage.ReadSample()
			output.Printf("%6.1fs %5.0f CPU-s %5d MB resident  wrote %s, %d MB",
				time.Since(start).Seconds(), process.ProcessSeconds, process.ResidentBytes/1e6, id, byteCount/1e6)
		})
		if err == nil {
			output.Printf("Node %d holds population %s.", config.NodeID, derived.FormatID())
		}
		return err
	}
	return command
}
