# Two feeds for each subscription
