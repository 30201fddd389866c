package config

// A Spec describes a cluster to be made. Zero values mean the defaults.
type Spec struct {
	Groups     int
	Commands   []string // see [Cluster]; by default DefaultCommands
	Sites      Sites
	Replicas   []ReplicaAddresses // 5 or 3 for each group in turn, as others dial them
	Edges      []EdgeAddresses
	EdgeNames  []string // see [Cluster]
	ListenHost string   // see [Cluster]
	Limits     Limits   // start from [DefaultLimits] to change some
	DiskBudget Size
	DrillOnly  bool // allow fault injection, for the cluster's whole life
}
