package wire

// WhyPutOff is the Data of a FleetAnswer with RetryLater, if an edge has held a part back for the sake of its own listeners.
const WhyPutOff = "the gateways cannot take commands any faster"
