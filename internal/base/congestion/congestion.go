// Package congestion chooses how a connection between two nodes paces itself.
package congestion
