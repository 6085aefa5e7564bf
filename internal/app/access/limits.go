package access

const ()
