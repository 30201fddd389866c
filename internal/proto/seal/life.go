package seal

// LongestTicket is the most that a ticket lasts, in seconds.
const LongestTicket = keyPeriods * Period
