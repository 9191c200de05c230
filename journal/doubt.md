# Doubt
