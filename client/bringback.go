package client

import "harborline/schema"

// QuestionBringBack is the question of a put that may bring back what has been taken out since its download.
const QuestionBringBack = schema.QuestionBringBack
