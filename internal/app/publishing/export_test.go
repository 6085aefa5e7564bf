package publishing

// Tend is the half of [Service.WithdrawDue] that acts on a verdict.
var Tend = (*Service).tend
