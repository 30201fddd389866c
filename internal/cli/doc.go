// Package cli has what the commands of the harrowgate program share: the operator's folder and its connections
// to the cluster, common flags, and printing results. The packages beneath it hold the commands.
package cli
